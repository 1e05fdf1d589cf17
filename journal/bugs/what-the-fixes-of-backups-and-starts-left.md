# What the fixes of backups and starts left

**Found by** the models that wrote those fixes. Another showed each in the simulator or a unit test. All are open, and no fix has been tried. Each test's name begins with `TestKnownIssue`.

| How it shows | Cause | What a fix needs | Test |
| --- | --- | --- | --- |
| A power loss just after a move is a break on a trusted disk. | The start record has reopened the log, and the folder is still noted as a copy. | The log must show that this record was written on this machine. | [Since fixed](a-power-loss-after-a-move-was-a-break.md) |
| Below feature version 7, a start believes a seal that its backup has forgotten. | The backup cannot say that the seal is unsynced. | The start could doubt every answer, and would then wait for more backups. | [Since fixed](a-backup-forgot-its-seal.md#before-an-upgrade-is-finished) |
| `put-back` of a run from before feature version 6 revives a released reservation. | The run has not logged when it began, so all of it counts as a tail. | It must log that at the upgrade. | `APutBackOfARunFromBeforeAnUpgradeRevivesAReleasedReservation` |
