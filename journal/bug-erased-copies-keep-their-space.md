# Erased copies kept their space

**Found by** a model tester, with `erased-copies-keep-their-space.py`.

**How it showed.** Two retired edges' copies kept 18.5 MB of 25 at both backups, until those were restarted. A live edge's copies stopped at 1.1 MB, and its lost disk took its last 100 admits.

**Cause.** A log keeps spares for the length that it had before its last trim, and an erasure looked like any other trim. A copy that was waiting for room when it was erased also went on needing that room.

**Fix.** A node marks its erasure of a copy that it no longer keeps as `Final`, which is neither stored nor sent. That log then has no spares and no part of the disk until it is written again.
A writer that drops its waiting frames stops waiting. A copy that is erased to begin again keeps its space for the refill, as before.

**Cost.** None is known. The erased log keeps its last segment, and after a restart it counts as a quiet log.

**Tests.** `TestACopyThatIsErasedForGoodGivesUpItsSpace`, `TestAStoppedCopyThatIsErasedSharesItsSpares` and `TestOnlyAFormerCopyIsErasedForGood` fail without the fix. `TestACopyThatWasErasedForGoodCanBeginAgain` guards the way back. The script restores 100 of 100.
