# A reservation that an incomplete listing left out was taken for ended

Chaos seed 320002341, one of 10,000, failed with `revived`. A listing had left a reservation out, and after a restart the next one showed it.

The edge's wall clock was slewed ahead, and 114 ms of the reservation's ttl had been counted by no stopwatch. Its expiry was 6.945 s, so it was due at 7.059 s.

| True time | The edge's time | What the listing did |
| --- | --- | --- |
| 6.807 s | 6.964 s | It left the reservation out, as past its expiry but not yet due, and was marked `incomplete`. |
| 6.898 s, after a restart | 6.916 s | It showed the reservation, which truly had 48 ms to run. |

Both answers were right. In between an expiry and its due time, [an edge cannot tell whether a reservation has ended](../../docs/concepts/guarantees.md#time).
It keeps the room, a Get gives `unavailable`, and `incomplete` says that reservations may be missing. It had claimed no end, so it had logged none, and its time was free to start again lower.

The checker was wrong. It is stricter than the manual, and takes even an incomplete listing as the edge's word on its own log, unless the edge is catching up. That overlooked the overdue.

Now an omission shows no end if the listing is incomplete and the edge's own clock has reached the expiry, which is the edge's condition for leaving a reservation out in this way.
Such an omission still fails if it comes more than 250 ms before the true expiry. Any other omission counts as an end, as before.
To excuse every incomplete listing would have been simpler, but it would have left a fenced edge's listings unchecked.

`TestAnIncompleteListingDoesNotEndWhatMayBeOverdue` has the case, and the three beside it that must still fail.
