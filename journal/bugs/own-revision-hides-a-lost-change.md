# An owner's Modify that named a revision hid its own lost change

**Found by** a model tester of the clients (`own-revision-hides-lost-change.py`). The script was lost, and the case was rebuilt from its name on real processes.

**How it showed.** A session was raised to 25 Mbps, and the disk was lost before a backup had that. Its owner read the restored revision, and named it in a change of group. The session went on at 8 Mbps.

**Cause.** `Session.Modify` filled in the lost terms only where it chose the revision itself. The new revision then hid the loss.

**Fix** (`client/session.go`). It fills them in for any revision before the latest that the session has seen. If nothing was lost, the edge aborts such a Modify as before.

**Test.** `TestAModifyAtTheRestoredRevisionPutsBackALostChange` fails without it.

**Cost.** An owner that wants the restored terms has to state them.
