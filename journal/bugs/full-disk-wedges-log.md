# An edge that had filled its own disk never admitted again

Found by a model tester on real processes: `kh8-full-disk-wedges-log` in the `known` cases. Reservations of 20 s filled a 16 MiB disk. Long after they had expired, and after
a restart, every Reserve gave `unavailable`, and there was nothing that an operator might delete.

## Cause

Only a compaction frees space, and it must write first. Nothing kept the log from using its last segment, and every later frame waited behind the one that did not fit.

## Fix

The edge never lets it come to that (`edge/space.go`). It counts what it **owes** the log: a restatement of its tables, and an end and a tombstone for each live entry.
Each frame asks the store to hold enough zeroed segments for that, and the store says how much is spare and whether it has failed to get more. While it has:

| When | The edge |
| --- | --- |
| The log's space would not hold what is owed twice, with a quarter more each time | Refuses new reservations as `unavailable`, and reads as `DiskStalled`. Renewals, changes of rate and releases go on. |
| What is spare is down to what is owed, and that quarter | Compacts at once, and restates up to eight bytes for each new one. At one for one, renewals used up the quarter and were refused. |
| What is spare is down to what is owed | Stalls, and keeps it for ends and the compaction. Moves, restores and other sliced work wait too. |
| A compaction could not end | Begins none. Ends are short, and each lowers what is owed. |
| The kept events do not fit as well | Restates only the newest, and logs that. Readers still get all of them until a restart. |

Events give way first because they never age. An edge whose sessions only renew would otherwise be stalled by them for good.
A start that has no space for a new compaction [finishes the old one](crashes-grow-the-log.md).

A frame that did not fit its segment used to start a new one, so frames of 33 KiB used half of a 64 KiB segment, and no count of spare bytes meant much. Whole pieces now fill the old one first.

## Options, and a wrong guess

- **Refusing at the first ENOSPC, and living on the spares,** as the tester proposed. Those are half of the log, and a log that has only grown needs all of its length again.
- **Asking the file system what is free.** It writes no zeros, but the backups' copies on the same disk can take that space at any moment.
- The first version stalled for one sync at the end of each compaction, when the restatement had been written and its trim had not yet freed anything. The test of renewals found that.

## Cost

A log that is growing claims its space earlier: about five times its live data, where a log in steady use has always had six or seven. In `crashes-grow-the-log` a full edge's folder is 44 MiB, and was 24.
Those zeros are written while the book grows, and their effect on latency at the top rates has not been measured. An empty edge's log takes about half a MiB more. A long frame that crosses segments syncs two files.
The case's 16 MiB disk now takes 32,000 reservations, where it took 171,000 and then hung.

A log that an earlier release has wedged has no reserve, and still needs a larger disk. So does one whose disk was filled by something else before it could claim its reserve, until that is removed.

## Tests

In `internal/core/edge`, `TestAnEdgeThatFillsItsDiskAdmitsAgainOnceItsReservationsExpire` and `TestAnEdgeThatHasFilledItsDiskGoesOnRenewingAndOutlastsCrashes` fail if the edge ignores its space. `TestMovesOnAFullDiskWaitForTheCompaction` fails if only requests heed it, as in the first version.
`TestAllTheSpareSpaceOfAFullDiskCanBeWritten`, in `internal/host/wal`, holds the store to its word.

On real processes we also filled the 16 MiB disk with 31,854 reservations, renewed all of them nine times through four kills and a power loss, stopped and started it, and released them. No request failed, and the edge then admitted again.

# Second round: five finds in that fix

A model tester of the edge's disk space found these on real processes. Two were regressions. The table below replaces the one above where they differ.

| Script | How it showed | Cause |
| --- | --- | --- |
| `empty-edge-hogs-disk` (regression) | With 101 reservations left of 50,000, a 32 MiB disk had 52 KiB free. One `token add` then stalled the edge for good. | The reserve was three times the kept events, which never age, and it took the disk's last block. |
| `upgrade-on-a-tight-disk-ends-sessions` (regression) | 130,000 reservations on 32 MiB: every renewal was refused after the upgrade. | Renewals were stalled to keep room for a compaction, yet none could begin, since it had to have room for every end as well. |
| `fast-load-still-wedges-log` | Three callers filled 64 MiB in 4.7 s, and the log was wedged as before. | Every guard waited for the store to fail to make a segment. Callers wrote faster than it zeroed, so the news came when the room was gone. |
| `new-disk-of-same-size-stalls` | After a swap to an equal disk, a third of 50,000 sessions renewed, and then none. | The same: the new log restated every event before the end of the disk was known. |
| `crowded-edge-leaves-haproxy` | An edge that refused only new ids failed `/healthz`, so no caller could renew or make room. | The health check read `DiskStalled`, which covers both states. |

## Fix

**The store asks the file system what is free**, and counts that as spare beside its zeroed segments. The edge so knows the end of its disk from its first frame.
`Space.Full` is gone, and with it the two modes of every guard. We had turned this down above, as other files can take that space. That is an argument for having the reserve too, not for not asking.

**The reserve is for the tables only, and leaves the disk's last MiB** to the plan and the replicas. Only a frame that is waiting, or a log of under a MiB, may take from that.

**A compaction needs room only for itself.** The edge has two figures now. What it *owes* still decides when it refuses new ids and when it compacts. The *cost of a base*, which leaves out the ends, decides the rest:

| When what is spare is | The edge |
| --- | --- |
| Enough for a base | May begin a compaction. |
| Down to what is left of the compaction under way | Refuses renewals and releases, and puts off expiries, until its trim. An edge that has kept within its own limit begins long before that. |
| Less than a base | Renews until only the ends of its reservations fit. Nothing is kept for a compaction that cannot begin. |

**`/healthz` passes while only new ids are refused.** Status and the metric still say `DiskStalled`, so the alert fires.

## What else was tried or weighed

- **No reserve, only the file system's figure.** It is simpler still, but a small log has one spare segment, and would stall the moment that anything else filled the disk.
- **Only letting renewals go on when no compaction fits.** That passed the upgrade's script, but by arithmetic gave about 100,000 renewals and then the same stall. Its test also wedged the log: we had taken every end to be 25 bytes,
  but after a start an end repeats its whole entry. Compacting is the only way on, so the ends had to give way to it.
- **Compacting only for a gain of an eighth,** by the estimate of the tables. The upgrade's script held, but when we had it renew a hundred times as much, it stalled after 198,000.
  The estimate was a fifth too high for that release's entries, and the chance to compact passed before the gain seemed large enough. The gain is now also measured from the last trim, and at the last chance 48 KiB is enough.
- **Short ends after a start.** The replay has the entries, so it looks possible, but doubt and recounts put entries that the log does not hold. Not tried.
- The first test of ends that give way passed without the rule. With syncs of 0.6 ms the compaction outran the expiries. It takes a slow disk, where every frame is full of them.

## Cost, and what is left

On a disk that barely holds a second copy of the tables, compactions are frequent, and each may refuse calls while it lasts.
One `statfs` each time the store looks at its spares. Blocks that ext4 keeps for root do not count as free, even for root.
Events have no reserve, so when something else fills the disk, the oldest are sooner left out of the log. In `empty-edge-hogs-disk` 15 MB are now free, as before the reserve.
The MiB that is left free lowers what a small disk admits: 50,000 sessions on 24 MiB all renew, but new ids are then refused at times.

A disk that cannot hold the tables a second time still cannot be compacted. Only an earlier release, or a move to a smaller disk, leaves one. Its edge renews for a while and then stalls, and if all then expire, their ends may not fit. It needs a larger disk, as it did under that release.

## Tests

Each was seen to fail with its rule taken out.

- `internal/host/wal`: `TestALogKnowsTheEndOfItsDiskBeforeItHasMadeASegment` and `TestAnEdgesReserveLeavesRoomForANewPlan`.
- `internal/core/edge`: `TestAnEdgeThatHoldsLittleReservesLittleOfItsDisk`, `TestAnEdgeWithRoomForACompactionAndLittleMoreGoesOnRenewing`, `TestEndsLeaveACompactionTheSpaceThatItNeeds` and `TestAnEdgeWithNoRoomToCompactRenewsWhileItsEndsFit`.
- `internal/serve/server`: `TestAnEdgeThatRefusesOnlyNewIDsIsHealthy`.

A second reader found two tests weaker than they had been. `TestALoopOfCrashesDoesNotLengthenTheLog` took any refusal for a dead id, and so passed with no Release at all. It now expects the exact outcome.
`TestAStopOnFullDisksCostsNothing` had come to trust the lone edge's disk, which needs no close. It distrusts it again.

## Later readings

- The rule that a Release waits for a compaction had no test. Without it, `TestReleasesLeaveACompactionTheSpaceThatItNeeds` has the log need 6.5 MB of a disk of 5.8.
- That test then found a fault in the rule. What is left of a compaction was its cost less what it had restated. Releases lowered the cost, and their entries still counted as restated, so the tombstones had no room and the log could be wedged.
  Entries that have ended no longer count as restated. Without that the test fails in the same way.
- The ends that an edge keeps in doubt do fill a small disk. They count among its tables, so they only lower how many new ids it takes, and go with the doubt: `TestEndsThatFillADiskInDoubtLimitOnlyNewIDsAndGoWithTheDoubt`.
  That test took the first refusal for a full disk. In 1 seed of 16 that came at 2,400 of 3,400 reservations, during a compaction, and was over once one renewal had been answered. It now fills until a refusal outlasts the compaction, on four seeds, and wants nine tenths back where it wanted two thirds.
- By reading, something else that fills the disk just after a burst can still get there before the reserve is zeroed. The copies now [give up their spares](full-disk-wedges-copies.md) then. Past those, the edge stalls until space is freed.
- `TestKnownIssueAnEdgeWithNoRoomToCompactStopsRenewing` has no fix in this format. A log is freed only as a whole, at a trim, so the old tables and the new must lie on the disk together. Erasing the old first would leave a crash with no log of its own.
  A log that is freed a segment at a time could do it, but that is a new format for the store, the copies and the replay, and was not tried.
