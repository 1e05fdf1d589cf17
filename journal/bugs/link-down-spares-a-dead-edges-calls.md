# `link-down` spares a dead edge's Rx calls

**Found by** a model tester. Calls of 90 Mbps at a killed edge lay on a link that was declared down, with a protection of 5 Mbps. None was aborted. **It is open.**

**Cause.** Only an edge can say that a reservation is stranded.

**Why it stays.** A gateway cannot tell a dead edge from one that it merely cannot reach, or that moved its calls just before it died. Aborting on the stewards' word that the link is down would hang up sound calls, emergency calls among them.
Here neither refusing nor waiting is safe in both histories, and the gateway waits. `fence end` aborts the calls within 5 s. No fix was built.

**Test.** `TestKnownIssueALinkThatIsDeclaredDownSparesADeadEdgesCalls`.
