# Erased copies kept their space

**Found by** a model tester, with `erased-copies-keep-their-space.py`.

**How it showed.** Two retired edges' copies kept 18.5 MB of 25 at both backups, until those were restarted. A live edge's copies stopped at 1.1 MB, and its lost disk took its last 100 admits.

**Cause.** A log keeps spares for the length that it had before its last trim, and an erasure looked like any other trim. A copy that was waiting for room when it was erased also went on needing that room.

**Fix.** The store is told which copies the plan asks for (`wal/layout.go`). Any other has no spares and no part of the disk, though it keeps its frames and still saves those that wait.
A writer with nothing left to save stops waiting. A copy that is erased to begin again keeps its space for the refill, as before.

**A wrong first fix** marked the erasure's frame as final. The property test below showed that the node then crashed, with an index out of range, as soon as another log on that disk ran out of room.
The mark was not stored either, so after a restart each retired edge again had half of an equal part.

**Cost.** None is known. The erased log keeps its last segment, of at most 4 MiB.

**Tests.** `TestErasedFormerCopiesClaimNothing`, on 30 seeds with and without a restart, `TestACopyThatIsErasedForGoodGivesUpItsSpace` and `TestAStoppedCopyThatIsErasedSharesItsSpares` fail without the fix.
`TestAFormerCopyKeepsAndSavesItsFrames` and `TestACopyThatWasErasedForGoodCanBeginAgain` guard the data and the way back. The script restores 100 of 100.
