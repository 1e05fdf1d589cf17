# An edge took its own pause for a backup's silence

**Found by** a model tester of the fixes to restores, on real processes.

| Script | How it showed |
| --- | --- |
| `pause-in-read-undoes-release.py` | A replacement was paused for 20 s while it read the only copy with some releases. On waking it renewed up to four of those ids, which stayed live. |
| `pause-uses-up-close-wait.py` | A new folder was paused through its wait for a closed copy. It was fenced on waking, and lost its events, although the backup had long been back. |

**Cause.** Each wait ran on the stopwatch, which goes on while the process can hear nothing.

**Fix** (`edge/behind.go`). A gap of over 2 s between two steps is left out of a fetch's silence, an offer's age and the wait for a close.

**Tests.** `TestAPauseDuringAReadUndoesNoRelease` and the row "the process is paused" of `TestANewFolderWaitsForTheOnlyBackupThatHasItsClose` fail without the fix.

**Cost.** After a pause, a dead backup is waited for as long as it would have been without one.
