# Stranded reservations hoarded links that they could not reach

**Found by** a model tester, with `a-stranded-reservation-hoards-a-link-that-it-cannot-reach` and `two-stranded-reservations-deadlock-on-empty-links`.

**How it showed.** A stranded 600 Mbps lacked one link of its protection, and held all that was free of the other. At 40% reserved, every first-class call there got `LINK_FULL`.
Two such reservations each held one of two empty links, and neither ever moved.

**Cause.** A stuck move kept, on each link that did not hold it up, enough for its smallest reservation. That is little for calls, and can be the whole link. Stewards serve such wants before all requests.

**Fix.** An overdue move **parks** (`routes/parking.go`). It asks only for one share without which none of its reservations can move. Once it has that, it asks for all again, for 300 ms or one slow refill.
It parks on the lowest id that it lacks, drops the higher ids at once, and the lower ones one such spell later. So of two moves that have each other's link, one gets both.
On the awaited link it bars its own edge's requests only if the link is full, or the steward's last word was that the move fits.

**A wrong guess.** With no claim on the awaited link unless that was full, a new request took room that had just been freed: `TestStrandedReservationsGetAFullLinksRoomBeforeAnyEdgesNewRequests` failed.
A claim that also returns once a refusal is a second old passed the same tests. It was dropped only on the argument that it could reject calls.

**Cost.** None in format. A parked move needs one more refill once its room comes, and others may have filled its other links meanwhile. Lesser classes still cannot, while any is giving way for it.
In its first 1.3 s, and for 0.6 s of each later attempt, a move still holds what it may not get to use.

**Tests.** `TestAStrandedReservationHoldsNothingOfALinkThatItCannotReach` failed in all its stories, and `TestOneOfSomeStrandedReservationsGetsAllTheLinksThatTheyWaitFor` in the two that are like the tester's.
