# One dead edge kept every steward without a leader

**Found by** a model tester of the core, under load and then with `dead-edge-blocks-stewards.py`. The wait is not fixed, and its advice is.

**How it showed.** Of three steward machines one had an empty disk and one had rebooted. No steward had a leader for as long as one edge was stopped. `status` said to check the members' ports.

**Cause.** Too few members had data to rule out a later roster, so the rebooted one [asked every node](../small-stewards.md).

**Why the wait stays.** Take two histories. In one, the machine has merely rebooted. In the other, it was put back to before the steward moved to other nodes, the third machine is a clone as old, and only the dark edge has heard of the move.
The nodes that answer see the same in both. A rule that asks only most of the edges would narrow the wait at the price of that history, and was not built.

**Fix to the advice.** `status` names the silent nodes when some members wait and others have lost their replicas.

**Tests.** `TestStatusNamesTheDeadEdgeThatWaitingMembersAsk` fails without that. `TestKnownIssueAnEmptiedAndARebootedMachineWaitForEveryEdge` is expected to fail.
