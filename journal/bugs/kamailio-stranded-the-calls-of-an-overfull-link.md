# A restarted Kamailio could not end the calls of an overfull link

**Found by** a model tester.

**How it showed.** Five calls ended after a restart, and all stayed booked on a link whose capacity had been lowered.

**Cause.** A BYE could release the old session only by taking it over, and that needs room.

**Fix.** The example says `ends`, and the gateway releases the old session without opening one. It does so too when it hangs a recalled call up. **A refresh on such a link is still hung up** ([why](../the-voice-path-after-a-restart.md)).

**Cost.** One more request and one listing at the end of each recalled call.

**Tests.** `TestARestartedProxyGetsOnlyWhatItsCallHad`, `TestAFailedRefreshEndsNoCallAfterTheProxyRestarts`.
