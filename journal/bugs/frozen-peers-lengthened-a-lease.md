# Peers that were frozen lengthened a lease

**Found by** a model tester, on real processes. 0.9.0 has it too.

**How it showed.** An edge without `trust_rtc` and its two backups were cut off. The edge was powered off, and the other two were frozen for 25 s of a lease of 30 s. After `fence end` the edge booted with a wall clock that was right, and admitted. A link was booked to 146%, and to 154% if the edge had been frozen with them.

**Cause.** The edge took both its time and its downtime from the two that had stood still. Its own wall clock counted against the lease only if the battery clock had given it the time.

**Fix.** A wall clock that is ahead [counts against every kept lease](../what-the-time-was.md#frozen-peers).

**Cost.** An edge that boots with a fast wall clock and borrows its peers' time has that much less of its lease. With the battery clock's time, that was so already.

**Test.** `TestPeersThatAreFrozenWhileAnEdgeIsOffDoNotLengthenItsLease`.
