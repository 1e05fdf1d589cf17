# A sound edge borrowed a fast time, and ended its reservations

**Found by** a model tester of [the fix that lends a node the time](../wrong-clocks.md#borrowing-the-time), on real processes. No release had it.

**How it showed.** While one edge of three was down, the clocks of the other two were stepped two hours ahead. It booted with a right clock, and ended a reservation that had an hour left. In the simulator the capacity was granted again. Before that fix, the edge waited.

**Cause.** The lenders held their own reservations through the leap, but the borrower counted all of it.

**Fix.** What a borrowed time is ahead of a starting node's wall clock is a leap, unless the node's log shows that clock to be wrong. A lender's own leap counts too.

**Cost.** An edge that boots with a clock which is slow by less than its downtime, or on a new disk, frees its earlier reservations late by that error, up to `max_ttl + lease`. They give `unavailable` meanwhile.

**Test.** `TestASoundEdgeThatBorrowsAFastTimeEndsNothingEarly`.
