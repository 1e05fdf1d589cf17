# `retire` hung up an edge's Rx calls

**Found by** a model tester.

**How it showed.** Within 2 s of a plain `retire`, all five calls were aborted, one of them an emergency call.

**Cause.** A draining edge has no paths, so its reservations read as stranded, and the gateway aborted on that event alone.

**Fix.** The gateway reads the reservations afresh, and asks the edge whether it is draining. Its own directory may lag. Such a call is aborted only if the stewards say that one of its links is down.

**Cost.** Each call on a draining edge is read every 5 s, and a link that goes down under it is noticed within 10 s.

**Tests.** `TestADrainingEdgesCallsGoOnUntilALinkUnderThemIsDown`, `TestARetiringEdgesCallGoesOnUntilItsLinkIsDown`.
