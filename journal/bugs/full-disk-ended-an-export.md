# A full disk ended an export

**Found by** a model tester.

**How it showed.** The disk under `--to -` was full for 3 s, and the export exited with 1.

**Cause.** Every failed write was final, as suits a closed pipe.

**Fix.** A disk's errors are tried again, and a half-written line is completed first. Without `--once`, a failed save of the state is tried again too, and a failed sync sends the unsaved events again.

**Cost.** One repeat for each failure.

**Tests.** `TestAFullDiskIsTriedAgainAndLeavesNoHalfLine`.
