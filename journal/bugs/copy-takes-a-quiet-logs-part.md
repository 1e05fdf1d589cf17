# A neighbour's copy took nearly all of a quiet edge's disk

**Found by** a model tester of [the fix for full disks](full-disk-wedges-copies.md), with `copy-takes-more-than-its-part.py`. Earlier versions do it too.

**How it showed.** With no fault, a copy took 54 MB of a disk of 64 MiB and stopped. The edge there refused new ids from 1,816 reservations on.

**Cause.** A quiet log claimed only four times its length, a waiting copy could pass any claim, and what is written cannot be taken back.

**Fix.** Half of an equal part is kept for each log, and a waiting copy cannot take it (`wal/neighbours.go`). Busy logs still get equal parts.
A whole equal part would stop a busy edge's copy at a third of a disk that is otherwise idle, and a stopped copy risks data.

An edge's log must then stay within what its copies get on disks of the same size, since [stopped copies are no longer erased together](stopped-copy-erased-too-soon.md). So the edge plans as if its disk were a quarter smaller.
That margin alone changed little, because the edge's reserve could pass the claims and grew with the log. It now stops at them.

On real processes, one, two or three edges on 32 MiB each admitted until refused and then renewed ten times. No copy ran out of room in nine runs, and no renewal was refused. With a margin of an eighth, a disk stopped saving for a while in one run of six.

**Cost.** On those disks one busy edge admits 38,000 reservations, where it admitted 76,000. Three admit about 24,000 each, where they admitted 32,000. Beside two quiet logs, a copy stops at two thirds of the disk.

**Tests.** Each was seen to fail with its rule taken out: `TestACopyLeavesQuietLogsHalfOfAnEqualPart`, `TestAnEdgePlansForLessThanItsCopyGetsOnAnEqualDisk` and `TestAnEdgeGetsItsPartFromTheSparesOfACopy`.
`TestTheEdgeIsToldWhatTheCopiesAreLikelyToNeed` now expects the margin. In the script, the edge takes its 10,000.
