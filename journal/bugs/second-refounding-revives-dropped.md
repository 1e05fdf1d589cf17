# A second refounding brought back reservations that an operator had dropped

**Found by** a model tester, on real processes (`second-refounding-revives-dropped.py`).

**How it showed.** An edge died, and its steward was refounded. `fence end` freed the dead edge's quota, and another edge booked it. The steward was refounded again.
The edge returned with 80 of 80 dropped reservations, and the edges listed 1,600 of 1,000 Mbps. With the `fence end` before both refoundings, none returned.

**Cause.** A forfeit [passes to the next generation](refounding-revives-dropped.md) as the run at which the edge's account stood. A refounded steward has no account for an edge that has yet to check in, so it passed nothing on.

**Fix** (`ledger/bequest.go`). A refounding also gathers the last run of every edge, from replicas and tombstones, and hands those on in turn. A forfeit with no account names that run.
It is no later than the run whose quota was freed, so the word of a survivor that is behind still ends nothing that was admitted since. No ledger operation reads the runs, and edges are unchanged.

| Other option | Why not |
| --- | --- |
| End all that the edge's log holds | With a survivor that is behind, it drops live reservations. |
| Let the edge judge by the generations that it has checked in with | After a lost disk that knowledge may come later than the word. |

**Test.** Two of the three stories of `TestAForfeitAfterARefoundingOutlastsTheNextAndEndsNothingLater` fail without the fix, and the third guards against ending too much.
On real processes none of the 80 return, with one refounding on each side of the `fence end` or with two.

**Cost.** About 30 bytes for each edge in a refounded steward's snapshots, and in a tombstone. Earlier releases ignore the field.

**The same mistake elsewhere.** By reading, link states and inherited forfeits pass through any number of refoundings, and so does an edge's memory of its fences and draining links.
An edge that misses a whole generation forgets its old slack and horizon, and so only claims less.

If no survivor of the first refounding told of the edge, or all had missed its last start, no good run is known. So a forfeit [now names its generation too](fence-end-went-with-its-stewards-disks.md).
