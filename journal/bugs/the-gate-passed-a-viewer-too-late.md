# The gate passed a viewer whose booking had expired

**Found by** a model tester, from [another's lead](../trying-the-doors-at-their-limits.md#leads): `gate-passes-a-viewer-whose-booking-has-expired`. 0.9.0 has it too.

**How it showed.** With a ttl of 1 s, the edge's disk stalled for 1.6 s. The gate then said 204, and the edge had nothing booked. New viewers and renewals did that, four times in four. A longer stall with a ttl of 3 s gave 403, since the edge gives up on its disk after 2 s.

**Cause.** A ttl counts from the edge's decision, which comes before the sync. The gate took any admit for a booking, however long it had been on its way.

**Fix.** Each answer that shows the viewer's reservation now says until when that surely lasts, counted from before the call. If less than a quarter of the ttl is left, the gate looks again, up to three times. If nothing is left then, it says 403 with `Retry-After`.

A half would have matched the manual's advice better. But a reservation with just over half left is not extended, so such requests would have been repeated for nothing.

**Cost.** A request whose answer took over three quarters of its ttl makes more calls. So does one that waited that long for quota.

**Test.** `TestAViewerDoesNotPassOnAnAdmitThatHasExpired` failed without the fix. The script's viewers now all pass, and are booked.
