# A slow edge booked a route that had no copy

**Found by** chaos, once it [judged the real traffic](../room-for-moved-traffic.md#how-chaos-judges-it).

**How it showed.** An edge held nothing of a route when its path left that. It was slow to get the plan, was granted quota of the old route, and booked it. Others then filled the link that this traffic really took.

**Cause.** A reroute left out the routes on which an edge was charged nothing, and stewards granted quota whatever plan an edge had.

**Fix.** Such a route stays in the detour until the edge has the plan or is found silent. A steward grants an edge nothing of a route in its detour until it has counted, and nothing of a link that is on none of its paths.

**Cost.** An edge with an old plan is refused on its old links once its slack is spent.

**What stayed.** [A grant just before the reroute](a-grant-just-before-a-reroute-had-no-room.md) was fixed later.

**Test.** `TestAnEdgeWithAnOldPlanGetsNoMoreOfARouteThatItsPathHasLeft`.
