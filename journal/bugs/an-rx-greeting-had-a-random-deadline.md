# An Rx greeting had a random deadline

A repeated run of the tests found that `TestOneAddressGetsOnlySoManyConnections` failed 83 times in 3,000.

**Cause.** A connection waits up to 20 ms at random before it reads, and its 10 s for a greeting began after that. So a silent one could hold its place for a moment too long.

**Fix.** The time counts from the accept. The test is unchanged, and then passed 3,000 times. There is no cost.
