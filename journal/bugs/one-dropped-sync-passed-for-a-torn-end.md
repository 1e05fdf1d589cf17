# One dropped sync passed for a torn end

**Found by** a model tester.

**How it showed.** By reading: a trusted disk that dropped one sync forgot answered admits with no fence, which 36f29d99 had noticed.

**Cause.** Both copies of a frame were saved by that one sync.

**Fix.** [A second sync](../two-syncs-again.md), to another file.

**Cost.** That entry has the figures.

**Test.** `TestADroppedSyncIsNoticed`.
