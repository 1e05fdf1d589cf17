# A receipt that could not be saved stopped the edge

**Found by** a model tester, before any release had it.

**How it showed.** An edge that was upgraded on a full trusted disk could not even release. One whose file `synced` lay on a block that took no writes admitted nothing, also after a restart.

**Cause.** [The second sync](../two-syncs-again.md) went to one block, and was tried there for ever. Segments have their room beforehand, and a log leaves one that fails.

**Fix.** Once the receipt has failed, the second sync is of a seal in the last segment. The receipt is tried again after each trim.

**Cost.** Meanwhile one dropped sync still shows, but not the loss of all of that segment's last writes. There are still two syncs.

**Test.** `TestALogWhoseReceiptCannotBeSavedGoesOnAndNoticesADroppedSync`.
