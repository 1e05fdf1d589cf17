# A stopping gateway stopped listening to the edges

**Found by** a model tester, in a run of Rx over TLS under load: `stopping-gateway-cannot-find-new-calls`. The change that lets a stopping gateway serve on caused it, and no release has it.

**How it showed.** Five clean stops gave 117 answers of 5012, "the session was not found". All were for calls that the other gateway had just admitted. A call whose termination got that answer stayed booked while the gateway was down.

**Cause.** The gateway served on for up to 4 s, but the signal ended its followers at once, and a search needs them. Each search then waited out its 4 s, which also kept the gateway from leaving sooner.

**Fix.** The followers end only after the last connection.

**Cost.** None.

**Test.** `TestAGatewayThatIsStoppingFindsTheCallsThatAnotherAdmits`.
