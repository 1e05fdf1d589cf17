# A path that came back had no room for a dead edge

**Found by** a model tester, on real processes. Another had suspected the second case, and a model reader the third.

**How it showed.** An `apply` removed a dead edge's path, and a second brought it back by another way. Another edge then booked all of the link that the dead edge's film of 600 Mbps took.
The same happened when outages had cut a path off, its edge had stranded a film and died, and a repair left the path's links as they were. Without an inventory, an `apply` also kept nothing for an edge that answered it and died before the commit.

**Cause.** A change copied an edge's charges only for a path that both plans had, with different links. A copy ended when the edge had the plan. And the command spared the edges that seemed to be in touch.

**Fix.** Any change of where a path's traffic goes makes a copy, or dates the edge's copies anew, and [a copy lasts while anything is left behind](../room-for-moved-traffic.md). The command spares nobody.
An upgrade now also lets a cluster with `protect` lists keep such copies, which after 0.8.0 took an `apply`.

**Cost.** A second plan follows every `apply` that changes paths.

**Tests.** `TestAPathThatIsRemovedAndReturnsHasRoomForADeadEdge`, `TestAnEdgeThatStrandsAFilmAndDiesHasRoomAtTheRepair` and `TestAnUpgradeLetsAClusterWithProtectListsKeepRoom`. The third case has no test of its own, since its code is gone, and the simulator's `apply` never spared an edge.
