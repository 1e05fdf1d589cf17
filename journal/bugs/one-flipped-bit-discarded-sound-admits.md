# One flipped bit discarded sound admits

**Found by** a model tester.

**How it showed.** A bit flipped in the last of 30 admits that no backup had. All 30 were lost.

**Cause.** A damaged log gave no frames at all.

**Fix.** The store also gives the latest state that the sound pieces show (`wal/salvage.go`), at each start until a whole log has replaced it. The start always breaks, even if that part ends in a close, and weighs it against the backups' copies as it would an old disk. Nothing is merged.

What follows the damage is still lost unless a backup has it. A backup's own damaged copy is still given up whole, and a full disk still deletes the damaged files for room.

**Cost.** Such a start reads the damaged log once more.

**Test.** `TestTheSoundPartOfADamagedLogIsGivenUntilAWholeOneReplacesIt`, `TestABreakTakesTheSoundPartOfADamagedLog` and `TestASoundPartThatEndsInACloseIsStillABreak`.
