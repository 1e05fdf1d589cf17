# What `fence end` had ended read as expired

**Found by** a model tester, on real processes.

**How it showed.** An operator ended a dead edge's 5,000 reservations, and the edge returned after their expiry. About 1,200 were `KIND_EXPIRED`, and would be billed in full.

**Cause.** Expiries began as soon as the log was open, and raced the stewards' word of the forfeit.

**Fix.** They wait for home's word, and if that tells of a forfeit, for the other stewards' too.

**Cost.** A start frees its first expired reservation a round trip later. It waits 3 s at most for a silent steward, since expiries are in one queue, and other links need their room. That steward's reservations [go by home's word](fence-end-away-from-home-read-as-expiry.md).
The fix also made those that had expired before the order [read as dropped](expiry-before-fence-end-read-as-dropped.md).

**Test.** `TestWhatAnOperatorEndedIsDroppedEvenIfTheEdgeReturnsAfterItsExpiry`.
