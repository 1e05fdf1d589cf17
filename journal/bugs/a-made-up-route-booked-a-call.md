# A made-up Route booked a call as an emergency, or as another subscriber's

**Found by** a model tester.

**How it showed.** A phone claimed to be within a call that the proxy had never seen, and named any subscriber in its `Route`.

**Cause.** The example took an unknown call for one from before a restart, and the gateway booked it as new.

**Fix.** Such a session is opened only in the place of one that is booked, and is an emergency only if that one was. It needs no secret.

**Cost.** A call that lost its booking while the proxy had forgotten it is hung up at its refresh. In a trial, an unbooked call is still believed, but gets the ordinary class.

**Tests.** `TestAMadeUpRouteBooksNothing`, `TestARestartedProxyGetsOnlyWhatItsCallHad`.
