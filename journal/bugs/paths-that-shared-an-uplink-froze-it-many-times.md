# Paths that shared an uplink froze it many times

**Found by** a model tester, on real processes ([the trial](../trying-the-limits.md)). 0.9.0 has it too.

**How it showed.** An edge had 20 paths, which shared its uplink and a core link, and each ended on a link of its own. It died holding 8.7 Gbps of the uplink, and the core link was rerouted to one of 20 Gbps. All 20 were frozen, and no other edge could book anything there. After a lost disk, the edge's fence froze 15.7 Gbps in the same way.

**Cause.** Each former route was bounded by the least charge on any of its links, here 5.2 Gbps on its own last link. Routes with different bounds were added up, to 104 Gbps, although the uplink's charge bounded them all together.

**Fix.** A former route also names the link that most of its edge's former routes cross, with that charge. The room is added up by each kind of bound, and a link keeps the lesser sum.

| Option | Outcome |
| --- | --- |
| Cap the sum by the shared link's capacity | Not built. The same `apply` may lower or remove that link. |
| Bind all the routes to the shared link, with no new field | Not built. A new link that only one path takes would then freeze the whole uplink's charge. |
| Keep both bounds | Taken. In the two cases above, 8.3 and 8.75 Gbps are frozen. |

A shared bound has no ceiling. So it is copied only once its steward has the detour and grants no more, and only for an edge that is silent or has not heard.

**Cost.** Two more fields for each such route, which need feature version 9. A silent edge's detour can cost one more plan.

**What remains.** The first plan of a reroute has no shared bounds, so the larger sum stands for about 0.3 s. With 8,000 paths and no fault, an empty link was called full for 1.5 s. That is [a known issue](../../docs/known-issues.md#a-reroute-makes-a-nearly-full-link-look-full-for-a-moment). Only one shared link counts for each route.

**Test.** `TestPathsThatShareALinkKeepNoMoreRoomThanItsCharge`. The fence's case was checked on real processes only.
