# The Kamailio example refused a call after a repeated INVITE

**Found by** a model tester. No release had it.

**How it showed.** A phone repeated its INVITE just as that was challenged with 407. Its next INVITE, with the password, got 482.

**Cause.** The example [refuses a second INVITE](kamailio-left-a-second-invite-unbooked.md) while one is open. `t_relay` reports success for a repeat too, so the failed INVITE counted as open again, for five minutes.

**Fix.** `t_check_trans` ends a repeat before that. It costs one more look-up for each call.

**Test.** `TestARepeatOfAFailedInviteHoldsUpNoOther`. Of 361 calls that failed in racing ways and were tried again at once, all were booked and released.
