# A new folder did not wait for the one backup that had its close

**Found by** a model tester, on real processes. Its script was lost, and `closed-copy-a-moment-late.py` was written from its account.

**How it showed.** An edge stopped cleanly while one backup was away, exited with 0, and got a new disk. The backup without the close answered first, and the other 2 s later. The edge was fenced, and had none of its 100 events.

**Cause.** A stop needs one backup, and a start needed one and 250 ms for the other, so the two need not meet. Nothing told the start that there was a close to wait for.

**Fix** (`edge/closewait.go`). The stewards know, and their standing already said so. A new folder that has found no closed copy, and has a present or former backup unread, now waits up to 30 s if a steward says that the last run closed.
It also waits while no steward has answered, when it could renew nothing anyway. `attest` ends the wait.

A run whose own disk has failed makes no offer, since that waits for a sync, and this is the very disk that gets swapped. It now tells its stewards of the close in a `Hello`, once. The leader keeps that in memory, and it frees nothing.
`Hello` and `Standing` each have one more optional field, which earlier releases ignore.

| Option | Why not |
| --- | --- |
| Every new folder waits 5 s | It was built first. It delays the renewals after each lost disk beside a dead backup, and broke the rig's limit of a second on that. |
| Exit with 0 only if both backups have the close | A failed disk could not be swapped while one backup is down. |
| Wait without end | If that backup is gone, every session lapses unless somebody acts. |
| Inherit a closed copy after the check-in | The quota is fenced by then, and the new run has events and answers of its own. |

**Tests.** `TestANewFolderWaitsForTheOnlyBackupThatHasItsClose` and `TestAnOperatorCanEndTheWaitForAClosedCopy` fail without the fix. The script holds with the backup 2 s and 20 s late, and with a failed disk.

**Cost.** If the close is on no backup that runs, and one is dark, the start takes 30 s longer. A new folder that reaches one backup and no steward gives `unavailable` to reads for that long.

**What is left.** A closed copy that comes later still is only merged (`TestKnownIssueAClosedCopyThatComesAfterTheWaitIsOnlyMerged`). So is one that is 250 ms late, if the stewards that have answered by then know of no close. That is so if none heard of it, or if the old disk had failed and each has changed its leader since.

**Told only once.** A model tester failed the disk of an edge that led its own steward (`failed-leader-announces-close-to-nobody.py`). It announced its close during the handover, so the next leader never knew, and the new folder did not wait.
It now says so twice a second until it ends. `TestACloseThatNoDiskSavesIsAnnouncedAgain` fails without that.
