# An order to give way outlived its plan

**Found by** a model tester, on real processes of 0.9.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A class was inserted while a link drained, and calls expired while all television lived on. | A census and a relief name classes by their places, and did not say in which list. The edge applied television's order to the calls. | Both carry a hash of the classes' ids. Neither side acts on one for another list, and a new list begins the link's relief anew. |
| A lowered capacity was restored while the edge could not hear its steward, and sessions went on expiring. | An order never lapsed on a link that drained, and only the steward could say that it no longer did. | An order names its plan. One from before a raise of the capacity refuses nobody more, and lapses in a second. |
| A class whose limit was lowered to 0% renewed for ever. | The steward took any capacity of zero for a removed link. | Only a link can be removed. |

**Options.** Translating a census and an order from one list to the other would lose no round. But a removed class merges with the last, and an order's bounds mean nothing once two classes have changed places. A hash of the classes and the capacity together would have needed no plan's rank. An edge that cannot save a lowering would then never have given way for it.

**Cost.** While a link is crowded its lines are up to 30 bytes longer, and each new plan sends its reliefs again. An edge that is cut off stops refusing after any raise, even one that is too small. Before `finish-upgrade` an edge drops the order that it has when the classes change, but obeys one from a steward that has yet to hear of that.

**Tests.** `TestAClassThatIsInsertedWhileALinkDrainsEndsNoCall`, `TestNobodyGivesWayOnceTheCapacityIsRestoredEvenIfTheStewardIsAway`, `TestAClassLimitOfZeroDrainsAsAnyOther`.
