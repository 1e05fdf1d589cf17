# The plan and the replicas had no room

**Found by** a model tester.

**How it showed.** On small disks, older events took the last MiB, and `token add` then stopped the edge. Elsewhere the edges' logs left the stewards no space.

**Cause.** Volumes counted the log's spare segments as free. One MiB was left for the plan and all replicas, though each replica takes more before it first compacts.

**Fix.** Volumes give way while that room is short. It is 2 MiB larger for each replica that has yet to compact. A ledger whose snapshot passes a quarter of a MiB can still outgrow that.

**Cost.** So much less for the log on a small disk.

**Test.** `TestVolumesLeaveThePlanItsRoom` and `TestAnEdgesLogLeavesRoomForAReplicaThatHasYetToGrow`.
