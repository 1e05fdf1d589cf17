# Sharers that did not run kept a link's room

**Found by** a model tester, on real processes of f3e7481d. With 2 of 100 edges installed, 1% of steady requests were rejected at 87% reserved, while the pool held 13 Gbps.

**Cause.** The steward dealt only the known edges' share of what was free, with no end. A dead region whose quota had been reclaimed did the same.

**Fix.** It keeps the others' share only for a leader's first 3 s, when edges tend to come together. An edge that comes later is served from the pool's reserve, and by recalls.

**Cost.** Edges that start late can cause recalls. See also the [six scenarios](../false-rejects-in-0.8.0.md).

**Test.** `TestSharersThatDoNotRunKeepNoRoomFromThoseThatDo` had 81 false rejects, and has none.
