# A refill stuck beside the old log

**Found by** a model tester, on real processes. 0.9.0 did not have it: [keeping the old log](a-refill-erased-the-standbys-only-copy.md) caused it.

**How it showed.** A standby was away while the book grew from 30,000 to 180,000 reservations, and came back with 12 MiB free. That held the new log, but not both. It was still unpaired 25 s later, with a full disk. 0.9.0 paired in 2 s.

**Cause.** The standby chose once whether to keep its log, by the room that the old log needs. A frame that did not fit then held up the trim that would have freed the space.

**Fix.** It looks at its room before each message of a refill, and takes none unless two of the leader's windows fit. If the leader does not wait for it, it then erases its own log and has the refill begin again. Otherwise it waits until home has struck it off.

**Cost.** Such a refill is sent twice. A cut-off pair whose standby needs a refill and has under 1 MiB left waits for home.
The erasure frees only whole segments, so a disk with under 2 MiB more than the new log needs can still fill: with 130,000 reservations, 8 MiB free paired and 6 MiB did not, where 0.9.0 did. Such a disk has no room for the leader's next compaction either.

**Test.** `TestAStandbyWithNoRoomForTwoLogsGivesItsOwnUp`, which failed without the fix.
