# No refill fitted on equal small disks

**Found by** a model tester, on real processes.

**How it showed.** On three disks of 48 MiB, both backups stayed behind for good after their edge got a new disk. A lost disk then took every admit of 30 s.

**Cause.** An edge's log filled its equal part of the disk, and a copy had the same part for the two logs that a refill needs.

**Fix.** A copy's part is twice the edge's, as it is on a large disk.

**Cost.** Beside two copies, a small disk gives the edge's own log a fifth and not a third, so it holds fewer reservations.

**Test.** `TestASmallDiskGivesEachCopyTwiceTheEdgesPart` and `TestTheEdgeIsToldWhatIsSetAsideForCopies`.
