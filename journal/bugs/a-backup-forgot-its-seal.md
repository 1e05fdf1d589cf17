# A backup forgot its seal

**Found by** a model tester, on real processes.

**How it showed.** A backup answered a replacement's seal, failed to save it and lost power. It then took 100 admits from the replaced machine, and the start, which was still waiting for the other backup, left them out.

**Cause.** The answer did not wait for the disk, and the start believed it for good.

**Fix.** The answer waits for the sync. To wait for ever would let a full disk withhold the only copy, so after 250 ms the backup answers that its seal is unsynced. The start then keeps asking, and chooses only on an answer under 1.5 s old. What a replaced machine does after that choice is lost, whether or not a backup takes it.

**Cost.** One more sync in each start. The flag needs feature version 7.

**Test.** `TestASealIsSyncedBeforeItIsAnswered` and `TestAStartTakesWhatABackupGotAfterItForgotItsSeal`.

## Before an upgrade is finished

Below feature version 7 no backup can say that its seal is unsynced, and 0.7.0 does not even wait for the sync. So a start there doubts every answer: it keeps asking, and chooses only on fresh ones.

**Cost.** Until `finish-upgrade`, a break also waits for a backup that answered and then went dark, as it does for one that never answered. `TestAFetchTurnsToAnotherBackupWithTheSameCopy` therefore runs at version 7.

**Test.** The second test above now runs at both versions, and failed at 6 before.

**A second reader** agrees with the move of that test to version 7. Its checks are the same, and the other test demands the wait at version 6.
