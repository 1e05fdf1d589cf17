# An edge in doubt ignored its backups for ever

**Found by** chaos with tiny limits, as `stuck`: seed 24005163 of f75b218. It came with 6db2d2c, and no release has it.

**How it showed.** An edge waited for "a backup to restore its reservations", although it had restored from both, and both answered twice a second.

**Cause.** While an edge restores, it ignores a refusal from a backup whose copy it has read, since a replaced machine may keep that copy growing. The test was whether the
copy had been read. But a node whose plan does not make it a backup offers its copy unasked, so a copy can be read before its backup's first receipt.
A first receipt from a backup that has a copy is always a refusal. So that backup never counted as heard, and with both so the edge was never vouched for.

**Fix.** A refusal is ignored only once the backup has been heard and cleared.

**Test.** `TestAnEdgeStartsAfterReadingItsBackupsCopiesBeforeTheirReceipts`, which is `stuck` without the fix. It delivers the offers itself.

**Cost.** A copy that has grown since the offer is read once more.
