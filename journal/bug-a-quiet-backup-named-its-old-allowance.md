# A backup went on naming its old allowance after space was added

**Found by** a model tester, on real processes (`space-added-while-down.py`, with the backups left running).

**How it showed.** Some 30 s after both backups got over 350 MB more, their edge still dropped about 20,000 events for their sake.

**Cause.** A pool looked at the disk only when it was woken, and nothing wakes a quiet one.

**Fix.** A copy that has an allowance looks again every second (`wal/worker.go`).

**Test.** `TestAQuietCopyLosesItsAllowanceOnceSpaceIsAdded` fails without it.

**Cost.** Each copy on a tight disk asks for the free space twice a second.

**What is left.** An edge still learns of the space only from its backups' receipts, which takes some seconds.
