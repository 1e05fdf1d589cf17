# `fence end` dropped an old edge's reservations

**Found by** a model tester, with the new command and nodes that still ran 36f29d99.

**How it showed.** The command said that no reservation is dropped, and the edge dropped all 100. The link then reached 180%.

**Cause.** The order no longer set `keep_restored`, which edges have ignored since 0.7.0. To 36f29d99 its absence means "drop them".

**Fix.** The order always sets it, so every release reads it alike. That costs nothing.

**Test.** `TestFenceEndTellsNoReleaseToDropReservations`.
