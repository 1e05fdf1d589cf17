# Events misstated which reservations were unconfirmed

**Found by** a model tester, on real processes, in three ways.

| How it showed | Cause |
| --- | --- |
| 70 restored reservations got `KIND_STRANDED` and `KIND_CHANGED` as confirmed, while `Get` said otherwise. | No event could hold the flag. |
| A listing after a clean restart showed 70 as unconfirmed, and no event took that back. | Only an overdraft after a break was noted, and not a steward that had yet to answer, a horizon or a suspect clock. |
| Over 200 new reservations got a `KIND_CHANGED` for nothing. | Everything on the link was announced once it was covered. |

**Fix.** An event has the flag, in the log and in volumes. The book has a bit for each reservation that a listing or an event has shown as unconfirmed, for any reason, and only those are announced.
The log still notes only a link, so after a restart all that was restored on that link is announced.

**Cost.** The flag is a new bit in two formats, and is written only at feature version 7. The book takes one more bit for each reservation. Speed was not measured.

**Tests.** `TestEventsShowAReservationAsUnconfirmedWhileItIs`, `TestAnEventTakesBackAListingFromBeforeAStewardWasHeard` and `TestOnlyWhatWasShownAsUnconfirmedIsAnnounced`.

**A second reading.** `events-call-unconfirmed-reservations-confirmed-in-part` replaces the case that found the first way, since 25 of its 70 sessions now renew. It judged only the other 45, and so was less strict. It now judges all 70 before any renews, and still fails on 0.7.0.
