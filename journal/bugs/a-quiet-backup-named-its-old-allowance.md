# A quiet backup goes on naming its old allowance after space was added

**Found by** a model tester, on real processes (`space-added-while-down.py`, with the backups left running).

**How it showed.** Some 30 s after both backups got over 350 MB more, their edge still dropped about 20,000 events for their sake.

**Cause.** A pool looked at the disk only when it was woken, and nothing wakes a quiet one.

**Tried and undone.** A copy that had an allowance looked again every second. A model tester found that it then noticed passing files too: 15 s of them cost an idle edge 47,000 of its 60,100 events (`passing-file-on-quiet-backups.py`).
That is no better than the old bug. Looking only for more room was not built.

**Test.** `TestKnownIssueAQuietCopyKeepsItsAllowanceOnceSpaceIsAdded` is expected to fail. Restarting the backup cures it.
