# A backup exited with 0 beside its edge's failed disk

**Found by** a model tester, on real processes.

**How it showed.** An edge's disk failed under its running process. Both backups got new disks in turn, each after exit 0, so no disk had the log.

**Cause.** A running edge told its backups that it needed nothing of their copies, whatever its own disk did.

**Fix.** It does not say so while its log is stalled.

**Cost.** Both backups of such an edge exit with 4 until its disk saves again or is replaced.

**Test.** `TestABackupOfAnEdgeWhoseDiskHasFailedKeepsItsFolder`.
