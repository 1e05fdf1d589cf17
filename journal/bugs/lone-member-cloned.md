# A steward's only member and its clone both granted

Found by reading, as what the edges' witness left open ([forgetful-stewards.md](../forgetful-stewards.md)), and confirmed in the simulator.

**How it showed.** The only steward machine is cloned with nothing promised since. The clone canvasses every node, rightly passes, and leads. One edge goes on hearing the original, and 14.9 Gbps were granted of 10.

**Cause.** In a larger steward the members that answer a recovery probe silence the earlier incarnation. A lone member has none, and the nodes that it canvassed only said what they knew. They promised nothing.

**Fix.** The canvass is now the first phase of an election in which every node votes. The member asks for a term, and each node promises to heed no leader below it: a *bar*. It keeps that with its witness, in the boot mark and the log.
So a promise of the original's either was taken before the answer, and stops the clone, or is never taken. A node tells a leader that it bars, and a lone one then recovers again, with a higher bar of its own.
A barred node also takes no entries from it, or the original could grow into a group that needs no canvass.

| Option | Verdict |
| --- | --- |
| Bar the next term | The original gains a term at each restart in the same boot, with no probe. So a bar is over 1,000 terms ahead. |
| Bar earlier incarnations | The original, when it recovers, must find out that it lacks the clone's promises. Entries are ordered by term, and its own unheeded ones may be later by that order. |
| Have the clone grant nothing until every edge has reported to it | A second wait for every edge, after the canvass. |
| Shun the old term for good | Weighed earlier, and dropped because a clone from an old disk would cut the edges off from a sound leader. Letting that leader recover again answers it. |

The same reading showed that witnesses' entries were compared by index alone. Across two histories a later term with a lower index was ignored. They are now compared as Raft compares logs.

**Tests.** `TestTheOriginalOfALoneMembersCloneGrantsNothing` and `TestAnEdgeBarsTheOriginalAfterItsOwnRestart` in the rig fail without the fix.
The original goes on committing entries that nobody heeds. So the checker no longer reads the ledger of a replaced machine that is the only voter, once it has seen a later term. An edge that heeded it would hold more than the books show, and fail the run.

**Cost.** A lone member's term leaps at each start without proof, and each node writes one frame. A clone that starts while some node is dark now stops the original too, until that node answers or an operator attests.

**What is left.** If the only member is itself an edge, the original's edge is never canvassed, and hears its own leader until any other node does. In a cluster of one there is no other node: see [what-nobody-can-notice.md](../what-nobody-can-notice.md).
A node answers before its bar is synced, so that a full disk cannot hold up the canvass. One that loses power within that sync forgets it.

## A member was deposed by its own bar

A model tester of this fix found it, with `attest-is-undone-by-own-bar.py`. The only steward machine lost power while an edge was dark, and was then moved. `attest all` succeeded, but there was no leader until a second one.

**Cause.** The member took up the term of its bar only when its canvass ended. This one never did, but the edges that had answered kept their promises. Once moved it asks for no bar, so it led at its old term, met the bar, and recovered again.

**Fix.** It enters the term as it first asks for it, as a candidate does. `TestAMovedLoneMemberIsNotDeposedByItsOwnBar` in the rig fails without that. The question need not wait for the save: a clean stop saves it, and after a crash the next canvass is outbid.
Having the moved member learn the bars from the answers was weighed. It would miss one that only a dark node holds.

## Draining nodes were not barred

The same tester read that the canvass skips them. Such a node admits nothing, but an `apply` through the original could put it to use again. A lone member now asks them too, and waits a second for them.
`TestALoneMemberBarsADrainingNodeButDoesNotNeedIt` fails without that. Waiting for good would make a dead node that is being removed stop the steward at each reboot.
A draining node that the canvass misses [asks the others](new-node-heeds-the-original.md) when it is put to use again.

The checker's exception for an original also skipped the test of its stopwatch, which holds for any ledger. That test now comes first.
