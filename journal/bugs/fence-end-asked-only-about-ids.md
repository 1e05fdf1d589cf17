# `fence end` asked only about ids

**Found by** a model tester, on real processes.

**How it showed.** A cut-off edge renewed and raised reservations, and lost its disk. Its replacement listed every id, so the operator's word was true. After `fence end`, about 1,380 Mbps were confirmed on a link of 1,000.

**Cause.** Ending a fence relies on each listed reservation having the listed rate, expiry, group and links. The simulator's operator made sure of that, but the command, the advice and the runbook never asked for it.

**Fix.** All three ask for it. No node can check it, since the lost tail is the only record. The word on a dead edge now covers every machine that has run it, as the simulator's does.

**Cost.** After a cut and a lost disk, fewer operators can give the word, and the others wait for the fence to end.

**Test.** `TestFenceEndAsksAboutEveryTermThatATailCanChange`.
