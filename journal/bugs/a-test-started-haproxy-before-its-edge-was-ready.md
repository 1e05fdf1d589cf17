# A test started HAProxy before its edge was ready

A model tester found it by reading the tests for ways to fail by chance.

**How it showed.** With each sync delayed by up to 60 ms, `TestKnownIssueASlowWatcherStallsOthersOnAConnectionThatHAProxyShares` failed twice in two runs, on a 503 from HAProxy. It was never seen to fail without a delay.

**Cause.** The test started HAProxy as soon as the edge listened. The edge can admit only a few syncs later, which is some 20 ms on an idle disk, and `/healthz` rightly says 503 until then.
HAProxy checks at once, and then not for a minute, so it took the edge for down for longer than the test waits.

**Fix.** The test makes one reservation directly before it starts HAProxy, and then waits for the check to have passed, as `TestCallsPassThroughRealProxies` does. Its load, limits and assertions are the same. The product is unchanged.
