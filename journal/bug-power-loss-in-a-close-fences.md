# A power loss during a stop fenced a trusted disk

**Found by** a model tester of the core, with `power-loss-in-stop-fences-trusted-disk.py`.

**How it showed.** An edge was told to stop while one write was unsynced and one backup silent, and lost power 0.2 s later. It started in doubt, and 2 of 90 sessions could renew. Without the stop, all could.

**Cause.** A closing run sent its frames to the backups without waiting for the disk, but then waited up to half a second before it wrote the close record. For that time a backup had more than the disk, and no close.

**Fix** (`edge/commit.go`). An unsynced frame goes to the backups only together with the close record, or with a refill that the close needs.

**Test.** `TestAPowerLossWhileACloseWaitsForABackupFencesNoTrustedDisk` fails without the fix. The script holds. There is no cost.
The first fix missed a frame that is begun during the close, as another model tester showed (`frame-after-sigterm-outruns-disk.py`). `TestAFrameThatIsBegunDuringACloseWaitsForTheDiskToo` failed with it.

**What is left.** The first form of that test failed even with the fix, because its backup had been silent for so long that the close did not wait. The close then reached only the other backup, and the next start was in doubt.
With the close on both backups it is not. The start goes by the first backup to answer. To wait for all of them would delay every start beside a dead backup, and was not tried.
`TestKnownIssueACloseThatOnlyOneBackupHasFencesATrustedDisk` shows it. Nothing is lost.
