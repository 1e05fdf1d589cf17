# A break erased the other half's better log

**Found by** a model tester. Chaos had [met it before](a-deposed-leader-passed-for-paired.md), and its checker was changed to allow it.

**How it showed.** A pair confirmed 20 admits while its backups were out of reach. The standby rebooted, and the leader's disk died. The new folder broke from a backup's older copy, and then refilled the standby, which was running and had all 20.

**Cause.** A break heeded the other half only while home listed it as a holder.

**Fix.** A break asks it either way, and [cedes](../asking-all-who-may-know.md#the-other-halfs-log) if its log is the best. The checker now fails any break that passes over a half which answers.

**Cost.** One field at feature version 9. A break waits up to 2 s for a half that is silent.

**Tests.** `TestABreakTakesTheBetterLogOfAHalfThatWasLeftBehind`, and the three after it.
