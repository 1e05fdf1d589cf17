# An edge kept a replica that machines had taken over

**Found by** a model tester, on real processes.

**How it showed.** It was down when the first steward machines came. Each later stop took 2.1 s, and exited with 4.

**Cause.** Machines ignore an edge's probes, so none told it of its removal.

**Fix.** An edge discards its replicas, and founds none, under a plan which says that no edge is a member.

**Cost.** None.

**Test.** `TestAnEdgeThatMissedTheHandOverToMachinesDropsItsReplica`.
