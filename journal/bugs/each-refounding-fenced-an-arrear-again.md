# Each refounding fenced an arrear again

**Found by** a model, by reading, and shown in the simulator.

**How it showed.** After a second refounding, a link of 10 Gbps had 12.3 fenced for a charge of 6.1, and granted nothing.

**Cause.** The new books fenced the plan's [arrear](a-forgotten-link-returned-unfenced.md), and also inherited the last generation's fence for it. That one stopped being stray on the way, so `fence end` could have made it quota.

**Fix.** A stray fence is handed on as one, and stands for the arrear with its edge, name and amount.

**Cost.** None.

**Test.** `TestEachRefoundingFencesAnArrearOnce`.
