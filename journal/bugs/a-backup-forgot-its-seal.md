# A backup forgot its seal

**Found by** a model tester, on real processes.

**How it showed.** A backup answered a replacement's seal, failed to save it and lost power. It then took 100 admits from the replaced machine, and the start, which was still waiting for the other backup, left them out.

**Cause.** The answer did not wait for the disk, and the start believed it for good.

**Fix.** The answer waits for the sync. To wait for ever would let a full disk withhold the only copy, so after 250 ms the backup answers that its seal is unsynced. The start then keeps asking, and chooses only on an answer under 1.5 s old. What a replaced machine does after that choice is lost, whether or not a backup takes it.

**Cost.** One more sync in each start. The flag needs feature version 7.

**Test.** `TestASealIsSyncedBeforeItIsAnswered` and `TestAStartTakesWhatABackupGotAfterItForgotItsSeal`.
