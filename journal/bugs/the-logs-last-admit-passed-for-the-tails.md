# The log's last admit passed for one of the tail

*Its fix is superseded by [lasting tombstones](../lasting-tombstones.md).*

**Found by** porting a test that the rebuild had deleted.

A revision dates its admit to a millisecond, and a tail begins at the time of the restored log's last record. An admit in that millisecond counted as the tail's, and a quiet edge's last admit is always there.
Once it had been released and its id's dead minute was over, a Reserve that named its revision admitted it again.

An admit now counts as the tail's only if its whole millisecond is. The price is that a session which was admitted in the tail, but in that same millisecond, gets a final `data_loss`.
Dating each revision after the last frame would be exact, but revisions would run ahead of the clock at over 1,000 frames a second.

**Test.** `TestTheLastAdmitOfARestoredLogIsNotMadeAgainAfterItsRelease`.
