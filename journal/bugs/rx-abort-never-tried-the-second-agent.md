# An Rx abort never tried the second agent

**Found by** a model tester.

**How it showed.** All nine aborts went to the agent that could not reach the proxy.

**Cause.** The newest connection was always chosen.

**Fix.** After an error the abort goes to the next connection. So does one that has had no answer for 5 s.

**Cost.** A slow peer may get an abort on each of its connections.

**Tests.** `TestAnAbortTriesEachAgent`.
