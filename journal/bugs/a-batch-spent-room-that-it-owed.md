# An atomic batch spent room that its edge owed

**Found by** a model tester, who asked when a Release frees nothing that a Reserve may take. Chaos had met neither case.

**How it showed.** Both cases are a change of channel: one batch releases a reservation, and makes another that is no larger.

| The link | What happened |
| --- | --- |
| After a lost disk, 800 Mbps were restored, and the quota did not cover them. The batch swapped them for 700. | The assertion "whatever is admitted fits the quota" ended the process. Any tenant could do that, and again after each restart. |
| It was lowered, and the reservation had been refused its renewal. | The swap was admitted with a fresh ttl, so the link need never come to fit. The same two calls outside a batch were rejected. |

**Cause.** A batch is weighed once, by the most that it adds to the use that it found. These add nothing, so nothing was weighed. The test for an overdraft ran for each part, but saw the use after the Release, which fitted.

**Fix.** A share that was overdrawn when the trial began counts so until it ends, so each part must pass the fit test there. What a part frees of a draining link is not set against the later parts.

Weighing the overdraft as part of the batch's need was considered and not built. That would fetch quota for the retry, but the edge already asks for its overdraft, and would ask twice.
So such a swap is `REASON_CATCHING_UP` until the quota covers it, although a Release by itself would let the Reserve fetch its own.

**Tests.** `TestWhatABatchFreesOfAnOverdrawnLinkGoesToTheOverdraft` and `TestABatchCannotKeepTheRoomOfOneThatIsGivingWay`. The test that compares batches with their parts had links of 1 Tbps and no faults.
After the fix, about 140,000 random batches among lost disks, cuts and changes of class broke no assertion.
