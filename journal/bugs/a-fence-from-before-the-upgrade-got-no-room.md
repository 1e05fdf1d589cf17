# A fence from before the upgrade got no room

**Partly fixed.** **Found by** a model tester, on real processes ([the trial](../trying-giving-way-and-the-export.md)).

**How it showed.** At feature version 8 an edge forgot a film of 400 Mbps with its disk, and its circuit was then cut. After `finish-upgrade`, another edge booked all 1,000 Mbps of the way round.

**Cause.** The upgrade [asks each edge for its former routes](the-upgrade-forgot-what-was-stranded.md), and an edge cannot name the route of what it has forgotten.

**Fix.** Where outages have moved a path, and its edge has a fence on the usual route, the upgrade takes that for a former route. The other edge then books 480 Mbps. A path with a `protect` list needed no fix, since the edge knows both of its routes.

**Cost.** While there are outages, the command routes the inventory once more, and reads the books of the stewards of their routes.

**What stays open.** The fence can lie on a detour that the path has since left, or on a route that an `apply` has replaced. Nothing at version 8 records those.

| Option | Why it was not built |
| --- | --- |
| Take each fenced link that no path crosses for a former route of every path | A route of three links would be frozen three times, on all of the edge's links. It also misses a link that another path still uses. |
| Refuse the upgrade while there is a fence | The link is overbooked just the same at version 8. |

**Tests.** `TestAFenceFromBeforeFinishUpgradeGetsRoomOnTheWayRound`, `TestKnownIssueAFenceOnAFormerDetourGetsNoRoomAtFinishUpgrade`.
