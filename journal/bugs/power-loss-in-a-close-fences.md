# A power loss during a stop fenced a trusted disk

**Found by** a model tester of the core, with `power-loss-in-stop-fences-trusted-disk.py`.

**How it showed.** An edge was told to stop while one write was unsynced and one backup silent, and lost power 0.2 s later. It started in doubt, and 2 of 90 sessions could renew. Without the stop, all could.

**Cause.** A closing run sent its frames to the backups without waiting for the disk, but then waited up to half a second before it wrote the close record. For that time a backup had more than the disk, and no close.

**Fix** (`edge/commit.go`). An unsynced frame goes to the backups only together with the close record, or with a refill that the close needs.

**Test.** `TestAPowerLossWhileACloseWaitsForABackupFencesNoTrustedDisk` fails without the fix. The script holds. There is no cost.
The first fix missed a frame that is begun during the close, as another model tester showed (`frame-after-sigterm-outruns-disk.py`). `TestAFrameThatIsBegunDuringACloseWaitsForTheDiskToo` failed with it.

**What is left.** The first form of that test failed even with the fix, because its backup had been silent for so long that the close did not wait. The close then reached only the other backup, and the next start was in doubt.
With the close on both backups it is not. That had two causes, of which [one is fixed](start-is-its-own-rival.md).
The other is that a start waits only 250 ms for a second backup. `TestKnownIssueACloseThatOnlyOneBackupHasFencesATrustedDisk` shows it. Nothing is lost.

**An attempt, undone.** The closing run told its stewards at once of a close that its disk had not saved, and a trusted start that heard of one waited up to 30 s for every backup.

| The backup with the close is late by | As it is | With the attempt |
| --- | --- | --- |
| 5 s | Ready in 0.3 s, then fenced | Ready in 5.3 s, and not fenced |
| A minute | The same | Ready in 30.3 s, then fenced |
| It stays away | Ready in 0.3 s, and not fenced | Ready in 30.3 s, and not fenced |

Nothing renews during that wait, however empty the link. A fence drops no session below 45% full, and an operator can end it.

**The late copy cannot be ignored.** The same disks are left if the last write was synced and answered, and the disk was then put back. That copy is then the only one with a confirmed admit.
`TestKnownIssueATrustedDiskThatIsPutBackForgetsUntilALateBackupAnswers` plays that history.
