# A backup with no room for older events read as caught up

**Found by** a model, while it fixed the handling of disks.

**How it showed.** `retire` then let a former backup go that had them, and a lost disk took them.

**Cause.** A backup that declined a volume counted as having it.

**Fix.** A backup that has room for none is not caught up. A former backup keeps its copy, and so is not retired, while it has one of the edge's volumes that its successor has no room for.

**Cost.** `retire` waits until the successor has room or those events have given way. Otherwise stop the node, and give `--disk-lost`.

A backup that keeps only the newest was [dealt with later](small-disks-hid-who-had-older-events.md).

**Test.** `TestABackupWithNoRoomForOlderEventsIsNotCaughtUp` and `TestAFormerBackupIsNeededForWhatItsSuccessorHasNoRoomFor`.
