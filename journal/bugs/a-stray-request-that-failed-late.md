# A stray request that failed late kept a call booked

**Found by** a model tester, by reading [an earlier fix](a-dead-dialog-kept-a-call-booked.md): `bye-during-a-stray-request-leaves-the-call-booked` and `stray-request-before-the-first-refresh-leaves-the-call-booked`. No release has it.

**How it showed.** After Kamailio had restarted, a call sent an UPDATE to a dialog that did not exist. If the call's BYE came before the 481, or its first real refresh did, the call stayed booked for its lifetime.

**Cause.** Forgetting a leg never ended the call, although the leg might be its last. And the first leg after a restart was always taken for real.

**Fix.** Any new leg is forgotten if its first request fails. A call's only leg is forgotten only at 481 or 408, which end a dialog, and the call then ends. Ending it at any failure would have released a real fork whose first request was merely refused.

**Cost.** A stray request that gets another error after the call's BYE still keeps the call booked. The proxy cannot tell that from a second fork.

**Test.** `TestAStrayRequestThatFailsLateKeepsNoCallBookedAfterTheProxyRestarts`.
