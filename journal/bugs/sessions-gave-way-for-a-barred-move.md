# Sessions gave way for a move that a tenant's limit barred

**Found by** a model tester, reading the mover beside the [limits](../tenants.md).

**How it showed.** A cut stranded 400 Mbps of one tenant's calls and 100 of another's. The first tenant had its whole `edge_limit` on the protecting link already, so its calls could never move.
Five TV sessions of 90 Mbps were refused their renewals there, where one made all the room that could be used.

**Cause.** A move claims the load of its routes, and a limit bars single reservations.

**Fix.** Each pass sums what it could not move for any other reason. If it met a limit, the move claims and reports no more than that sum, and the barred are no heirs of the room.
The sum counts each member of a group, so it no longer says who gives way: [the heirs do](sessions-gave-way-for-more-than-could-move.md).

**Test.** `TestNobodyGivesWayForAMoveThatALimitBars`.

## The rehearsal did not foresee it either

`apply` said "none would be stranded" of a reroute that a limit then barred. An exact answer needs each owner's use of each route from every edge, which is the whole book.
But routes that cross one link together fit a holder's limit there, and so fit anywhere. So `apply` now asks only if routes with no link in common merge, or a limit tightens in the same change, and they carry more than the limit in all.
An edge whose paths share an uplink is thus not asked about. It does not foresee a holder that is still above a limit which an earlier `apply` lowered: `TestKnownIssueARehearsalMissesAHolderThatIsAboveItsLimitAlready`. Asking whenever a route carries more than one holder's limit would ask at nearly every reroute. Each edge could count the holders that are above theirs, which is not built.
