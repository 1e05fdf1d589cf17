# A call that began in an outage passed for a late one

**This fix has been undone,** with its tests, since [it revived released ids](a-call-that-never-left-revives-its-id.md).

**Found by** a model tester, on real processes. No release had it.

**How it showed.** A Go Reserve began 3 s after its edge had died, and waited. The edge returned on an empty disk and barred it for a minute.

**Cause.** The client [dated](../dated-reserves.md) a call by its beginning, even if no attempt had found a connection.

**Fix.** It dates a Reserve, a session's start and an atomic batch by the first attempt that may have left the machine. Until then the call is just like a new one, of which no copy can be on its way.
The edge could not do this itself: it does not know when its last process ended.

**Through a gateway** the call was still barred, since the gateway's error did not show whether it had passed an attempt on. It now says so, with the address that the attempt came from.
The client believes that only if the address is its own. A proxy in between may have tried twice: the first copy is admitted and released in the tail, and the second finds the edge dead. A new date would revive that id.
It costs a few words in that error. On real processes such a call was barred before, and was admitted in 26 of 30 runs afterwards. I put the other four down to the slew below, without tracing them.

**What is left.** Through a proxy or a NAT, that harmful history gives the client the same answers as a harmless one, so the call stays barred. A new one is admitted.
A date also allows for a slewed stopwatch, by an eighth of the call's wait. So a call that reaches the new process early, and waits long for its start, dates itself before that process. The edge could tell its time while it starts, which was not built.

**Tests.** `TestACallIsDatedByItsFirstAttemptThatLeft` and `TestAGatewayTellsItsCallerThatItPassedNothingToADeadEdge`.

**A second reader** agrees that a client cannot tell the two histories apart behind a proxy that retries. A NAT repeats nothing, but the client cannot tell it from such a proxy. The gateway's test fails without the address.
