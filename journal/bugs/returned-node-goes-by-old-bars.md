# A node that came back from draining went by its old bars

**Found by** a model reading [the fix for later edges](later-edge-vouches-for-the-original.md), and confirmed in the simulator. It was not run on real processes.

**How it showed.** The only steward machine was cloned while an edge was draining and out of reach. The edge was put to use again, and was then cut off with the original for a second. It took quota that the clone's ledger lacked.
So did a new edge that reached only those two.

**Cause.** No canvass waits for a draining node. The node asked the others when it came back, but took its old bar for reason enough to wait only a second, and named that bar to others as a known one.

**Fix.** A draining node logs that it may have missed each steward's canvass (`Missed`, in `edge/witness.go`). Once it is back, its bar counts as known only after one node has named a known bar, half of those asked have answered, or a leader with other voters has sent it a statement.
Until then it marks its answers as possibly outdated. The plan counts each node's returns, for a node that never saw itself draining.

| Option | Why not |
| --- | --- |
| Forget the old bars, or name none | The node may have taken the clone's bar while it drained, and may be the only one in reach that has it. |
| Take any skipped plan for a missed draining | Two quick applies would stop an edge's refills while most others are dark. |

**Tests.** `rig/old_bars_test.go`. `TestANodeThatComesBackFromDrainingDoesNotGoByItsOldBar`, `TestANodeThatComesBackFromDrainingDoesNotVouchForTheOriginal` and `TestANodeThatMissedItsOwnDrainingDoesNotGoByItsOldBar` fail without the fix.
`TestANodeThatComesBackFromDrainingNeedsOneOtherOnce` bounds the cost.

**Cost.** With one steward machine, an edge that is put to use again waits as a new one does: it gets no quota while most other nodes are dark and none that answers knows the bar.
An edge's log and a plan's node each have one more optional field. An earlier `headroom` counts no return, and an earlier node takes a marked answer as it did before.
