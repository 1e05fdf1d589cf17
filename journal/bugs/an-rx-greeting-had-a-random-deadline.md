# An Rx greeting had a random deadline

A repeated run of the tests found that `TestOneAddressGetsOnlySoManyConnections` failed 83 times in 3,000.

**Cause.** A connection waited up to 20 ms at random before it read, and its 10 s for a greeting began after that. So a silent one could hold its place for a moment too long.

**Fix.** The wait now comes between the greeting and its answer. The test is unchanged, and there is no cost.
A first fix only started the clock before the wait. That put each later look out of step with the peer's silence, and `TestTheWatchdog` failed every time. Only the one test had been run.
