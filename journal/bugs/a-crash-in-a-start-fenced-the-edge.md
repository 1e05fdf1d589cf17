# A crash in a start fenced the edge

**Found by** a model tester, on real processes.

**How it showed.** A start was killed before its check-in, and the machine was later rebooted cleanly while cut off: 704 to 754 Mbps of 1,000 were fenced. A kill within tens of milliseconds of a moved edge's verdict fenced it too.

**Cause.** The start record reopens a closed log, and only the boot mark then proves it whole. A stop before the next verdict did not save that proof. And the mark did not count while the folder was still noted as a copy.

**Fix.** A stop writes what the mark proves into the log. Like a close record, that holds until the next start record. The mark counts for a copy that an earlier start on the same machine has found. That first start withdraws the mark's word, which may have been cloned with the disk, so only its own verdict can give it again.

**Cost.** One frame at such a stop, from feature version 7. A power loss in those milliseconds after a move still fences.

**Test.** `TestACleanRebootAfterACrashInAStartIsNoBreak` and `TestACrashJustAfterAMoveIsNoBreakUnlessTheFolderMovesAgain`. `TestACrashDoesNotMakeAClonedBootMarkCount` guards the other side.
