# A start waited for a copy that it no longer needed

**Found by** a model tester, with `hung-backup-blocks-restore.py`. The fifth release was ready in 2.3 s.

**How it showed.** After a lost disk, an edge merged one backup's whole copy in 0.1 s. The other backup's disk hung, so the edge gave `unavailable` for 62 s and every session lapsed. A slow line to that backup held it up too.

**Cause.** Whether a copy was still wanted was asked only when its fetch had ended. A backup that is reading its disk has the edge wait for up to a minute.

**Fix.** A fetch is dropped as soon as the log has saved all that its backup has offered (`overtaken`, in `edge/restore.go`). It then holds up neither `fence end` nor the edge's word as a witness.

**Test.** `TestAHungBackupThatHoldsNothingMoreHoldsUpNoStart` fails without the fix. In the script, the edge is ready in 0.2 s with either fault, and all 50 sessions renew.

**What remains.** If the hung backup holds more than the other, the start still waits for that minute. On a busy edge either backup may be the one that is ahead.
Killing that backup's process ends the wait.
`TestKnownIssueAHungBackupThatHoldsMoreHoldsUpAStartForAMinute` shows it.

**An attempt, undone.** The fetcher stopped believing a backup's word that it was reading 5 s after it had asked. The start was then ready in time, but renewed a reservation whose confirmed Release was on that disk.
`TestADiskThatHangsForAWhileUndoesNoRelease` fails with that change, and stays as a guard.

The records that differ are only on the hung disk. Until it answers, no node can tell whether they hold a session's release or something unrelated, nor whether it will ever answer. So any limit either lets a live session lapse or undoes a release.
A backup that kept its last frames in memory could give them without its disk. That would cover a small lead, though not a long one or a restarted backup. It needs a new message and memory for every copy, and was not built.
