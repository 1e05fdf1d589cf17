# An edge that joined later vouched for a clone's original

A model tester found it on real processes (`later-edge-vouches-for-the-original.py`). It was a regression of [the fix for replaced edges](replaced-edge-unserved-after-refounding.md).

**How it showed.** The only steward machine was cloned. An edge was then added under another steward. A second new edge started cut off with that one and the original, and 130% of a link was booked.

**The invariant.** A node names a bar for a steward only if that bars every leader which a finished canvass has barred. It goes by its own word on the same terms.

**Cause.** Having served under any steward was taken for having been there for every steward's canvass.

**Fix.** As a disk that began empty is first served, it logs the stewards of the plan that had no part in that. It has no word on those until it has asked, or has been canvassed. `knownBar` holds the one rule, for answers and for the node's own inquiry.

| The same mistake | Fix | Test, which fails without it |
| --- | --- | --- |
| The edge vouches to another. | As above. | `TestAnEdgeThatJoinedAfterACanvassDoesNotVouchForTheOriginal` |
| A plan gives it a link of that steward. | The same. | `TestAnEdgeThatJoinedAfterACanvassDoesNotGoByItsOwnWord` |
| It has no bar for `core-s1` to extend to an added steward. | It has no word on that one either. | `TestAnEdgeThatLacksTheArbitersBarHeedsNoStewardThatTheOriginalFounds` |
| It joined once the clone had other voters, and so asked nobody. | It names the term of the last entry that it has witnessed. | `TestAnEdgeThatJoinedOnceTheCloneHadCompanyDoesNotVouchForTheOriginal` |

**A wrong guess.** We took it that some running edge always knows the bar for `core-s1`. That steward may keep no link, and growth then stopped a replaced edge.
So such a node asks for that bar along with any other, without waiting for it (`TestAReplacedEdgeThatUsesNoLinkOfTheArbiterIsServedThroughGrowth`).
A model tester of this fix showed the same for other stewards (`served-edges-no-longer-vouch.py`, `rerouted-edge-waits-for-dead-peer.py`): sessions lapsed long after a clean disk swap.
With one steward machine the node now asks for each bar that it lacks. `TestAReplacedEdgeFollowsItsPathToAnotherStewardWhileItsPeerIsDead` fails without that.

**Cost.** An edge's log has one more optional field, of a few bytes for each steward. An earlier release's log lacks it, and was there for every canvass that gave bars.
With one steward machine, an edge that is given a link of an older steward before it has that bar waits like a new one, for a node that knows the bar or else for half of them.

A node that missed a canvass while it was draining made [the same mistake](returned-node-goes-by-old-bars.md).
