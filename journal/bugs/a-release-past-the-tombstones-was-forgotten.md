# A Release was forgotten once lasting tombstones ran out

**Found by** a model tester, on real processes.

**How it showed.** After a lost disk, a caller released 100,000 unknown ids and then a reservation of the tail. A minute later that was admitted again by its revision.

**Cause.** Past its bound on lasting tombstones, the edge confirmed a Release and left none.

**Fix.** It then leaves one that stands for all of the tenant's ids, and refuses that tenant's regains from the tails so far. Refusing the Release would have left its caller no way to end the reservation.

**Cost.** Those sessions ended with `data_loss`, until [a filter](given-up-ids-ended-the-tails-sessions.md) spared most. New ids and other tenants are not affected. The tombstone is an ordinary record, which 0.7.0 reads and does not heed.

**Test.** `TestALostAdmitThatIsReleasedStaysEndedWhenLastingTombstonesRunOut`.
