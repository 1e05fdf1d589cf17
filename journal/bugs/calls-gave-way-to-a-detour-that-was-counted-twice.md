# Calls gave way to a detour that was counted twice

**Found by** a model tester, on real processes. 0.9.0 did not have it.

**How it showed.** After a `link-down` with every node in touch, all 100 calls on the protection were refused and expired. Ten sessions of television would have made the room, and none ended.

**Cause.** Since [the room for moved traffic](../room-for-moved-traffic.md), an edge that has heard of a cut gets a detour too. Until it has counted under that plan, the steward goes by the plan's copy of its whole quota. The relief took that for frozen, beside the same edge's claims. That lasted one round trip, but a refusal lasts for as long as any room is lacking.

**Fix.** Nobody gives way for the copy of an edge that is in touch, if that edge claims its own room, or has had under 2 s to count. The copy is withheld from grants as before, so nothing is overbooked.

**Options.** Taking the edge's claims off its copy leaves its television, for which calls would still give way. Leaving out every edge that is in touch would keep the stranded waiting for good beside an edge that cannot take the plan. [A pardon](../pardons.md) comes too late for a caller who gives up.

**Cost.** Beside such a slow edge, making room for the stranded can begin 2 s later.

**Test.** `TestNoCallGivesWayForACopyThatItsEdgeIsAboutToReplace`.
