# A large session gave way for a small lack

**Found by** a model tester, by reading the code.

**How it showed.** One edge had a session of 8 Gbps, and two others had eight of 100 Mbps. The link was lowered to 100 Mbps below their sum, and the large session ended.

**Cause.** The steward dealt the lack to the edges in the order of their ids, and rounded each share up to whole reservations. An edge passes over one that is far too large only if it has smaller ones itself.

**Fix** (now `cover` in `policy/heaps.go`). Edges with large reservations are dealt to first, and their shares are rounded down for as long as the others can give the rest.

An edge then still knew only the mean size of its reservations. It has since come to [list their sizes](../giving-way.md).

**Test.** `TestSmallSessionsGiveWayBeforeAnotherEdgesOneThatIsFarTooLarge` fails without it.
