# The checker saw only part of a new limit's quota

Chaos seed 502011817 failed with `overdrawn`. An edge had broken, and was cut off from its steward when a plan made a class limit. It confirmed a reservation, with 6,272 kbps live under that limit.

That is right, since a new limit starts with a copy of its link's charges, and the ledger had 6,772 kbps for the edge. But under `short_ttl` the checker splits each charge by its two deadlines, here into 1,200 and 5,572, and it asked for one charge that was enough.

It now compares the holder's whole amount, as it does for a quota that the edge has been told of. It still adds no two holders together.
`TestANewLimitThatABrokenEdgeHasNotHeardOfCoversItsShortAndLongSessions` failed without that, once it had waited for the edge to lower its long allowance.
