# The gate lowered only a rate that it could renew

**Found by** a model tester. On a lowered or cut link, viewers who had stepped down stayed booked at the higher rate until their expiry.

**Cause.** Only a successful extension told the gate that half a ttl had passed at the edge.

**Fix.** The `expires_in` of its first look tells it too. After lowering, it asks for the extension again.

**Cost.** Such a request makes one more call. A link that refuses the note of a step down still leaves the higher rate to expire.

**Test.** `TestAViewerStepsDownAlthoughItsOldRateIsNotRenewed`.
