# A forecast ignored class limits

**Found by** a model tester, on real processes of 0.9.0.

**How it showed.** Before planned work, an emergency call of 64 kbps got `KEPT` on a link that was 60% full. Once the work had begun it was admitted.

**Cause.** The forecast counted 1,200 Mbps of television, of which its limit would let only 900 onto the link.

**Fix.** A request is weighed beside no more of the lesser classes than their limits will let in. The edge has those figures already, so no message has changed.

**Cost.** A request that outlasts planned work reads two more sums for each narrower limit.

**Test.** `TestNoRoomIsKeptAheadBeyondALesserClasssLimit`.
