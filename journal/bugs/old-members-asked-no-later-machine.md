# Members that were put back asked no later machine

**Found by** chaos seed 800036869.

**How it showed.** A steward had moved to newer machines, and its five old ones went back to their first folders, undeclared. They fetched the plan that names the newer machines, which were in reach, and still elected a second leader.

**Cause.** After a later plan, a probe asked only the edges that the steward had gained. This steward had no edges.

**Fix.** A probe also asks the steward's seats that are not among its voters, and up to 16 hosts that the later plan has added.

**Cost.** A probe that needs witnesses waits up to a second for such a node if it is silent.

**Test.** `TestMembersThatArePutBackAskTheMachinesThatALaterPlanNames`.
