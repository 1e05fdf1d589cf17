# An Rx standby hung up calls that had been renewed

**Found by** a model tester.

**How it showed.** A gateway that was cut off from an edge aborted 10 of 10 calls that the other had renewed. One that woke from a pause aborted up to 3,661 of 8,000.

**Cause.** Once the expiry that it remembered had passed, any failure to ask the edge counted as proof, even its own limit on waiting calls.

**Fix.** It aborts on the edge's answer, or once the stewards say that the silent edge holds no quota.

**Cost.** A dead edge's calls get no abort at their expiry. Their peer was told that time, and the edge's quota covers them until the abort does come.

**Tests.** `TestAGatewayThatIsCutOffEndsNoCallThatAnotherRenews`, `TestACallIsAbortedAtItsExpiryOnItsEdgesWordOrTheStewards`.
