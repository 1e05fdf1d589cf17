# A node without a bar heeded the original of a cloned member

A model reading the restraints on chaos found it, and it was confirmed in the simulator. It is a hole in the fix of [lone-member-cloned.md](lone-member-cloned.md).

**How it showed.** The only steward machine was cloned, and the original ran on. An edge was then wiped, put back, added, or brought back from draining. It reached the original and took its grants: 10.4 Gbps of 10 were in edges' hands.

**Cause.** A node learned of a bar only from the clone's one canvass, or by luck from a backup's copy.

**Fix.** Before a process first heeds a steward machine that is the only voter, or joins it, it asks up to 16 other nodes for their bars (`replica/inquiry.go`). It asks again when it comes back from draining.
It waits a second for those that are dark. If it then knows of no bar at all, as a new or wiped node that is cut off with the original does, it waits until most have answered.

- Bars are no longer taken from copies, since the original's copy holds an old one that would pass for the disk's own.
- The canvass has a second round. A node that was wiped after its answer may have asked nodes that the first had yet to reach.
- A node that inherited a closed log dropped a bar that it had given meanwhile. It now keeps it. `TestANodeThatInheritsAClosedLogKeepsTheBarThatItHasJustGiven` fails without that.

| Option | Verdict |
| --- | --- |
| Backups hand the bar over with their copies | One backup is enough for a start, and it may be the original. |
| The leader asks the others before each new check-in | It cannot tell a wiped disk from a power loss, so a dead edge would stop every reboot. |
| Every start waits for most of the others | One of two edges could not restart while the other is dead. |

**Tests.** `rig/lost_bar_test.go`. Each of its five ordinary tests fails without its part of the fix. After a lone member is cloned, chaos cuts power, wipes a node, puts one back and changes the plan.
At first it wiped none, as [a second reading](../second-reading-of-the-checkers.md) found. `TestNodesLoseTheirBarsAfterALoneMemberIsCloned` now demands the wipe and the put-back.

**Cost.** Only clusters with one steward machine pay. An edge checks in about 100 ms later, or a second later while a node that it asks is dark. A new or wiped edge gets no quota while most of the other edges are dark and none that answers holds a bar.
Taking the dark ones out of the topology ends that. A lone member's start without proof takes one more round trip. No format changes.

## Holes in that fix

A model tester found the first four on real processes. The last was found by reading. Each test is in the rig, and fails without its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a refounding on the last machine, no edge was served while most nodes were dark (`refound-on-last-machine-serves-nobody.py`). | Having no bar was taken for having lost one. A new generation has none. | Only a log that began empty needs most of the others, and only until all of its stewards have checked it in. | `TestEdgesThatHaveServedHeedTheLastMachineAfterARefoundingWhileMostNodesAreDark` |
| The same after an upgrade (`upgrade-with-dark-edges-serves-nobody.py`). | Nor has an earlier release's log, or one that served under many machines. | The same. | `TestAnEdgeThatHasServedUnderManyMachinesHeedsTheLastWhileTheOthersAreDark` |
| A re-imaged edge booked 122% (`old-plan-skips-the-inquiry.py`). | It asked the nodes of its folder's plan, which were none. | An inquiry ends only once the node has its peers' plan, and begins again when a plan adds nodes. | `TestAWipedNodeAsksTheNodesOfTheLatestPlan` |
| An edge that was drained and brought back while it was cut off booked 162% (`missed-draining-skips-the-inquiry.py`). | It never saw itself draining. | It asks again when its plan skips a version. Since it may reach the original first, a lone member gives a draining edge no quota and renews no horizon for what it holds. | `TestANodeThatMissedItsOwnDrainingTakesNoGrantFromTheOriginal` |
| The original and the clone both founded an added steward. | Each had leave from its own Arbiter, and a first founder skipped the canvass. | [The Arbiter's bars hold for it too](growth-with-one-machine-stops-renewals.md). | `TestTheOriginalOfALoneMemberDoesNotFoundAnAddedStewardToo` |

`status` named only the steward while a node waited for the others. It now names them too (`TestANodeThatWaitsForTheOthersBarsSaysSo`).

**Cost.** After a plan that adds nodes, refills pause for a round trip, or a second while a node that is asked is dark.
An edge's log has one more optional field.

**An `apply` through the original** stays open. Cut off from all, it still orders plans, and they outrank the clone's once they are more. That undid a lowered capacity (`TestKnownIssueTheOriginalOfALoneMemberTakesAppliesThatUndoTheClones`).
To the original, this is a lone machine whose edges are all dark or wrongly addressed, for which `apply` is the remedy.

We tried having a lone machine order a plan only once a peer has answered it since the request. In the simulator the cut-off original then took none. We undid it for two reasons:

- A lone machine whose edges are all dark took no `apply` either, so they could not be replaced or given new addresses.
- An original that reached one edge still took them, if `core-s1` kept none of that edge's links. It is never told of its bar for that steward.

Ranking plans by the term that ordered them would let the clone's win. That changes the rank in every ping and stored plan, and a node that has adopted the original's plan would have to go back from it. It was not tried.

## What has no fix

| Case | The harmless history | The harmful one |
| --- | --- | --- |
| A node goes back to an earlier bar, and reaches only the original for a second | It lost power, and the other nodes are dark. | It was put back, or lost power before its bar was synced, and is cut off with the original. |
| Most nodes lose their bars, and reach none that has one | They were wiped, and there is no clone. | They were wiped after a canvass. |
| The only edge that was promised anything since the copy is wiped with no backup | The copy is current. | It lacks that promise, as in [forgetful-stewards.md](../forgetful-stewards.md). |

`TestKnownIssueANodeThatIsPutBackAndReachesOnlyTheOriginalOfALoneMemberHeedsIt` shows the first, and `TestKnownIssueMostNodesThatAreWipedAndReachOnlyTheOriginalOfALoneMemberHeedIt` the second. Chaos keeps clear of those two while the original's machine is on.
