# Rx could not shorten a call with the most media

**Found by** a model tester, by reading.

**Cause.** A shortened lifetime is noted in the group's name, where it takes up to 6 of the 128 bytes. Media that left less crowded it out, so the call stayed booked until it was terminated or its old expiry came.

**Fix.** Both directions' names had the request's identifier, in 6 bytes. In such a call the name upward now has the lifetime in that place, and the identifier is read from the other.

**Considered.** Keeping that room free, or refusing the update, would refuse calls that f3e7481d took.

**Cost.** None. The 6 bytes hold 19 days, so only a lifetime that is longer even after the shortening is still left out.

**Tests.** `TestACallWithTheMostMediaIsShortened` and `TestAStampKeepsItsRequestAndTTLBesideAnyMedia`.
