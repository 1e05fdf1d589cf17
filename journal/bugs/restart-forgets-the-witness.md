# A steward that had been found out led again after a restart

A model tester of the core found it, with `restart-forgets-the-witness.py`. It is a hole in the fix of [forgetful-steward-is-believed.md](forgetful-steward-is-believed.md).

**How it showed.** One edge held 900 Mbps of a 1 Gbps link. The steward's machines were put back, the edge bore witness, and `status` rightly named `refound`. Then the edge was cut off and the machines' processes were restarted.
The steward elected a leader, and 1,770 Mbps were live on the link. A lone member stayed stopped, but `status` no longer said why.

**Cause.** That the witness's entry was *committed* was known only in memory. On disk it was just the vote floor, and a floor may be lowered when nobody holds its log, since it may name entries that were never committed. After a reboot a new probe replaced the floor outright.

**Fix.** The entry is part of the replica's recovery state, and is saved as soon as it is heard, if the log lacks it. Every probe starts from it, so no floor goes below it, and every answer passes it on.
Hearing of it also raises the floor of a replica that had already recovered, which a later probe could only lower before. That is safe in a sound group, since whoever can win an election holds every committed entry.

**Tests.** `TestAStewardThatWasFoundOutStaysSoAfterARestartWithoutItsWitness` in `rig/foundout_test.go`, with 1, 3 and 5 machines, after a crash and after a power loss. It fails without the fix.
The tester's script holds with 1, 3 and 5 machines, and after a clean stop.

**Cost.** A replica's frames with a recovery state are format 3. Formats 1 and 2 are still read, as the upgrade tests show, and earlier releases refuse the new one. A replica that is behind syncs once more when a probe tells it so.
A restart no longer gets a forgetful steward going: only `refound` does.

**Options not taken.** Never lowering a floor would need no new format, but a sound group would wait for ever on an uncommitted log that went with a disk (`TestAVoteFloorIsLoweredWhenTheLogThatItNamesIsLost`).

**What is left.** The members know it on the same disks that went back. If they are put back a second time while the only witness is cut off, no node that is heard knows of the entry, as in [forgetful-stewards.md](../forgetful-stewards.md).
