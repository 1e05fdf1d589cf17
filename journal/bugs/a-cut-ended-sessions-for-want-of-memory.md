# A cut ended sessions for want of memory

**Found by** a model tester, with `fibre-cut-ends-sessions-for-want-of-memory`.

**How it showed.** An edge of 128 MiB with an `owner_limit` was 85% full. After a cut from 4 links to 9, 19,292 of 45,000 sessions neither moved nor renewed, with the protection 5% reserved.

**Cause.** An owner's sums took 56 bytes for each link, and each of a holder's streams 88 more. An admit paid only for its present links, and moves may pass the budget by a sixteenth.

**Fix.** A form that does not grow with the links, as [for groups](groups-take-uncounted-memory.md).

| Holder | Form |
| --- | --- |
| Up to 32 reservations | A list of them, at 32 bytes each. It is looked through only if their rates together pass the limit. |
| More | A sum for each link, with 64 links paid for in advance. Each stream is one tree of its routes and rates, and has trees on its links only past 16 routes. |

Paying at the admit for the longer of a path's two lists was weighed and not built. It covers no `apply` that lengthens a path, nor a limit that is added to a full edge.

**Cost.** None in format. An owner with one reservation takes 88 bytes, where four links took 224. One with 33 takes 3.6 KB, where it took 224 bytes.

**Tests.** `TestAFullEdgeMovesItsOwnersToALongerPathWithinItsMemory`, whose four stories failed before, and `TestHoldingsAgreeWithAPlainList`.

**What is left.** A group on more than 8 routes still takes memory for each link, and a move can double a group's routes for a while. So does an owner on more than 64 links.
An edge that is full of those strands some: `TestKnownIssueAFullEdgeCannotMoveWideGroupsToLongerPaths`.
