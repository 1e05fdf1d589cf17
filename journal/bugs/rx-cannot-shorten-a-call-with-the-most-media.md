# Rx cannot shorten a call with the most media

**Found by** a model tester, by reading. **It is open.**

**Cause.** A shortened lifetime is noted in the group's name, where it takes up to 6 of the 128 bytes. Media that leave less crowd it out, so the call stays booked until it is terminated or its old expiry comes.

**Why it stays.** Keeping that room free, or refusing the update, would refuse calls that f3e7481d took. That is worse than holding bandwidth for longer. No fix was built.

**Test.** `TestKnownIssueAnRxCallWithTheMostMediaIsNotShortened`.
