# A rare fault missed the first seeds

**Found by** a run of `.ci/run`, at 6dfcaf58.

**How it showed.** `TestHundredsOfSeedsKeepEveryPromise` failed because "disk lost in a rush" never happened in its 400 seeds. No seed broke a promise.

**Cause.** The test was wrong. That fault came 7 times in 800 seeds on f3e7481d, and 92 times in 12,000 at 6dfcaf58, so it is about as common as before.
Every change to the core moves the seeds' courses. About one such change in 25 then leaves the first 400 without it.

**Fix.** The same 400 seeds run, with the same checks. If something has not happened, further seeds run until it has, up to 1,600, and must keep every promise too. The test still cannot pass without each fault.
A higher weight for the fault would have changed the workload of every seed.

**Cost.** Such a run takes twice as long. A fault that became a few times rarer could now go unnoticed.
