# A test forgot the Rx greeting's spread

Repeated runs found that `TestOneAddressGetsOnlySoManyConnections` failed 83 times in 3,000, in virtual time.

**Cause.** A connection waits up to 20 ms at random before it reads, and its 10 s for a greeting begin then. The test waited for just 10 s after one more connection's wait.
It failed when that was the shortest of the 33.

**Fix.** The test was wrong, and now waits for both times. It injects no fault, and asks the same of the gateway.

**What failed.** Two changes to the gateway were tried first: to count from the accept, and to wait between the greeting and its answer. Each put the watchdog a second late, and `TestTheWatchdog` failed every time.
Both were committed before that was seen.
