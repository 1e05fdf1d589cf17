# A machine from before signing believed nobody beside one edge

**Found by** chaos, at seed 340008241 on 6d1dc680. A cluster of one edge and one steward machine was founded at feature version 7. It was upgraded, and gained a second machine. The first then lost its disk, and started from its first folder.
It kept that folder's plan for good. Its stewards had two members each, so none had a leader, and twelve refoundings did not help, since it took none of their plans.

**Cause.** That plan names no admin's key, so [signatures](old-nodes-believe-no-later-machine.md#fixed-by-signed-plans) could not help. It names no other machine either. What was left is a jury of edges, which needs two votes so that one stolen key is not enough, and the plan has one edge.

The manual says to give such a node a new folder, so chaos could have been told to do that. But three nodes were offering the same plan, and the only sign of trouble was a steward with no leader.

**Fix.** A node that the plan does not name may second a jury of one. That still takes two keys, one of them the only edge's, as a jury of two does.

**What is left.** If that edge has been retired too, the node still needs a new folder.

**Tests.** `TestAMachineFromBeforeSigningRejoinsLaterOnesBesideOneEdge` failed before. `TestOneKeyGivesAMachineFromBeforeSigningNoPlan` holds the other side.
