# Rx hung up the new calls of an edge that had returned

**Found by** a model tester.

**How it showed.** An edge came back after `fence end`, and 9 to 25 of its 40 new calls were aborted.

**Cause.** The stewards' word was seconds old, and was applied to all that the edge had by then.

**Fix.** The answer says how old it is, and counts only for calls that the gateway had seen before that.

**Cost.** None.

**Tests.** `TestAForfeitEndsNoCallThatWasAdmittedAfterTheStewardsSpoke`.
