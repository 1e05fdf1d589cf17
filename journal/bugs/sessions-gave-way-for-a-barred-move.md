# Sessions gave way for a move that a tenant's limit barred

**Found by** a model tester, reading the mover beside the [limits](../tenants.md).

**How it showed.** A cut stranded 400 Mbps of one tenant's calls and 100 of another's. The first tenant had its whole `edge_limit` on the protecting link already, so its calls could never move.
Five TV sessions of 90 Mbps were refused their renewals there, where one made all the room that could be used.

**Cause.** A move claims the load of its routes, and a limit bars single reservations.

**Fix.** Each pass sums what it could not move for any other reason. If it met a limit, the move claims and reports no more than that sum, and the barred are no heirs of the room.
That sum no longer says who gives way: [the heirs do](sessions-gave-way-for-more-than-could-move.md).

**Test.** `TestNobodyGivesWayForAMoveThatALimitBars`.

## The rehearsal did not foresee it either

`apply` said "none would be stranded" of a reroute that a limit then barred. An exact answer needs each owner's use of each route from every edge, which is the whole book.
But routes that cross one link together fit a holder's limit there, and so fit anywhere. So `apply` now asks only if routes with no link in common merge, or a limit tightens in the same change, and they carry more than the limit in all.
An edge whose paths share an uplink is thus not asked about.
That missed a holder which was still above a limit that an earlier `apply` had lowered. So each edge now says whether all its holders are within their limits (`charge/excess.go`), and `apply` treats one that does not say so as if the limit had just tightened.
It takes one paced scan after a start or a tightening, and no memory: the scan waits at the first holder that is above.

**Cost.** One new field, from feature version 7. Before that, and while a scan runs, `apply` asks whenever more than a limit moves to one link.

**Tests.** `TestAnEdgeIsNamedIfAHolderMayBeAboveItsLimitAlready` and `TestAnEdgeSaysWhetherAllHoldersAreWithinTheirLimits`.
