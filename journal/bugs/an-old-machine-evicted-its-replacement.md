# An old machine evicted its replacement

This was a known issue for an edge that was replaced while it was off. A model tester found a second way: an old machine with a full disk could not write its file `superseded`, and started again at its next boot.

**Cause.** The later start always got the higher number. And the file had a line of text, which needs a free block.

**Fix.** The file is empty. A start whose log is out of date first [asks for a newer machine with its name](../a-name-is-not-a-machine.md#ending-the-old-machine), and exits if one runs. That costs such a start 0.5 s to 1.5 s.

**Tests.** `TestAnEdgeThatWasReplacedWhileOffStaysOut`. `TestAnOldMachineGoesOnIfItsSuccessorIsDead` and `TestABackupCannotPassAnEdgeOffAsReplaced` guard the fix.
