# The Kamailio example lost a failure after early media

**Found by** a model tester.

**How it showed.** A 486 right behind a 183 never reached the caller, and the call stayed booked. After a refused 183, the callee got no CANCEL.

**Cause.** `tm` drops the replies of a suspended transaction, and never resumes a cancelled one. It also sends a CANCEL only after a provisional reply, and does not count a suspended one.

**Fix.** The proxy queues a call's replies and CANCELs while it waits, and sends them to itself every 20 ms. It does so with a refused 183 too. A refused early UPDATE cancels the INVITE.

**Cost.** The modules `corex`, `mqueue` and `rtimer`.

**Tests.** `TestAFailureWhileAnEarlyAnswerWaitsEndsTheCall`, `TestACancelWhileAnEarlyAnswerWaitsEndsTheCall`, `TestTheCalleeOfARefusedEarlyAnswerIsCancelled`, `TestTheCalleeOfARefusedEarlyUpdateIsCancelled`.
