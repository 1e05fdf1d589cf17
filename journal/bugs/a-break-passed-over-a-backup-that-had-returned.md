# A break passed over a backup that had returned

**Found** by the backups' random test, which excuses it.

**The history.** A backup is silent for 10 s, and home lists it as stopped. It returns while home is away, and is fed. The other backup falls silent, so only this one gets the next answers. The edge then loses its disk while this backup is silent again. The break waits 0.7 s for it, and takes the other's shorter copy.

**Cause.** A break went by home's list alone, although the edge logs a backup's return before it tells home.

**Fix, in part.** A break also reads the list in its own log and in the copy that it takes. If either says that the backup has returned, it waits as for any backup that is down. That costs nothing in any other history.

**What stays open.** The backup may return only after the other has fallen silent. Then no disk in reach knows of it. Home and the other backup see just what they would if the edge had died at that moment, beside a backup that is dead for good. A start must wait in both histories or in neither.

**The attempt that we undid.** [A patch](../../experiments/backups/wait-for-stopped.patch) waits for every stopped backup, unless the disk has only lost power. With it the random test passes 100 seeds with no excuse, and the known issue's story loses nothing.
But every edge that loses its disk beside a long dead backup then serves nothing until an operator runs `attest`. The manual promises otherwise. `TestABreakDoesNotWaitForABackupThatHadLongBeenDark` failed, and the independent check's `dark-backups` trial demands the same. That history takes two faults, and the loss takes five.

| Other idea | Why not |
| --- | --- |
| Wait only if home's leader has not heard from the last run | An edge often leads its own home, so its death would count. A cut that parts the edge from a sound home would not. Argued only. |
| Feed no stopped backup until home has agreed | Release 0.9.0 did so. The same answers are then lost even if that backup is in reach. |

**Tests.** `TestABreakWaitsForAStoppedBackupThatALogKnowsToHaveReturned` failed before. `TestKnownIssueABreakPassesOverAStoppedBackupThatIsSilentAgain` shows the rest.
