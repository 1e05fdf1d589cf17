# A passing read error erased the draining backup's only copy

**Found by** a model tester, with `read-error-erases-draining-copy.py`.

**How it showed.** In a cluster of two, the draining node restarted, and its reads of the [only copy](draining-the-last-backup-erased-its-copy.md) failed for 5 s. The other node later lost its disk, and 100 of 100 reservations gave `data_loss`.

**Cause.** An edge with no backups let an unreadable copy go as a last resort. That is meant to make room for a new copy, but a former backup gets none.

**Fix.** Only a present backup is a last resort (`lastResort`). The script restores 100 of 100.

**Cost.** A copy that stays unreadable takes its space until its node is retired.

**Test.** `TestADrainingBackupKeepsTheOnlyCopyThroughAReadError` was seen to fail without the fix.
