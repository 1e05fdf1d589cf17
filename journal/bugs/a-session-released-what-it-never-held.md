# A session released what it had never held

**Found by** model testers: `unanswered-session-releases-anothers-reservation` and `ended-trial-session-touches-its-successor`.

**How it showed.** A session was tuned while its edge was down, under an id that another owner had. Its release later ended that owner's reservation. A Go session on trial that was never booked released, or modified, a later reservation with its id.

**Cause.** Both counted an id as their own from the moment that they tried to ask for it.

**Fix.** A session on `Ensure` releases at once only while an answer shows that it holds the id. Otherwise it looks first. A session on trial always names a revision, and takes back an unanswered ask only in the `Release` that ends it. [The decision](../what-is-a-sessions-own.md) has the options.

**Cost.** Up to two more calls for a release after a failure. What cannot be told from another's is left to expire.

**Test.** `TestAnUnansweredSessionReleasesNothingOfAnothers`, `TestAnUnansweredSessionReleasesItsOwn` and `TestALostSessionThatWasNeverBookedLeavesItsSuccessorAlone`.
