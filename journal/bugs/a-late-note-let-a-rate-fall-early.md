# A late note let a rate fall early

**Found by** a model's reading of the gate. No release had it.

**How it showed.** A note of a lower rate reached the edge 2 s late. The rate fell 2 s after that, where half a ttl was 4 s.

**Cause.** The [note](the-gate-booked-the-latest-rate.md) held a time from before it was sent. Until it arrives, another gateway can allow a piece at the higher rate.

**Fix.** The note holds no time. The wait counts from the date in the revision that the edge gives it.

**Cost.** A request between the two rates starts the wait again. A step down takes one write fewer.

**Test.** `TestARateStandsForHalfATTLFromWhenItsNoteArrives`.
