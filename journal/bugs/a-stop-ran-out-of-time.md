# A stop left its log open, or never ended

**Found by** a model tester, on real processes.

**How it showed.** On a line of 40 Mbit/s a stop took 8.2 s and wrote no close record, so a move fenced 140,000 sessions. On a frozen disk a stop said nothing in 20 s.

**Cause.** The core waited up to 6 s for peers and then 4 s for a refill. The daemon gave up at 8 s, and the simulator only at 10 s. Closing the files had no limit.

**Fix.** `node.StopLimit` is the one limit of both, and the core closes the log a second before it. The daemon leaves a disk that hangs behind, and gives its verdict.

**Cost.** A refill gets as little as a second if the stop has waited for peers. The exit status is then 4.

**Test.** `TestAStopClosesItsLogWhateverItWaitsFor` and `TestAStopDoesNotWaitForADiskThatHangs`.
