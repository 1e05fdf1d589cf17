# A call that began in an outage passed for a late one

**Found by** a model tester, on real processes. No release had it.

**How it showed.** A Go Reserve began 3 s after its edge had died, and waited. The edge returned on an empty disk and barred it for a minute.

**Cause.** The client [dated](../dated-reserves.md) a call by its beginning, even if no attempt had found a connection.

**Fix.** It dates a Reserve, a session's start and an atomic batch by the first attempt that may have left the machine. Until then the call is just like a new one, of which no copy can be on its way.
The edge could not do this itself: it does not know when its last process ended.

**What is left.** A proxy or a gateway takes attempts while its edge is dead, and its error does not show whether it passed them on. Such a call is still barred, and a new one is admitted.

**Test.** `TestACallIsDatedByItsFirstAttemptThatLeft`.
