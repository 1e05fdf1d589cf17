# What had expired before `fence end` read as dropped

**Found by** a model tester, on real processes. No release had it.

**How it showed.** An edge died, and its 20 reservations expired. An operator then freed its quota. At its return all 20 got `KIND_DROPPED`, and so could be billed past their expiry.

**Cause.** Expiries had been made to [wait for word of a forfeit](fence-end-read-as-expiry.md), and that word had no time.

**Fix.** The steward records the time of the first order that the edge has yet to hear of, and tells it. Whatever had expired by then ends as expired.

**Cost.** A field in an operation, an account and a message, all of feature version 7. The time is unknown before `finish-upgrade`, and under a leader whose clock is suspect. All then read as dropped, and the event's `expiresAt` still bounds the bill.

**Test.** `TestWhatHadExpiredBeforeAnOperatorsOrderIsNotDropped`.
