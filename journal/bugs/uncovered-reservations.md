# An edge confirmed and extended what no quota covered

Model testers found it twice: `dropped-ids-are-confirmed` in the `fences` cases, and `freeze-extends-reclaimed-quota` in the `fleet` cases.

## How it showed

- An operator freed a powered-off edge's quota, and another edge booked it. The edge returned, and reached one of its two stewards. Its 80 dropped reservations read as confirmed: 170% of the link.
- An edge was cut off, and both of its clocks stood still across its horizon. It checked in after the reclaim, and its caller's Extend was admitted: 160%, for as long as the caller renewed.

## Cause

Cover was checked only for what a request *added*. A read, a repeat and an Extend add nothing, so they took the book's word that the rest was charged for.
That word fails whenever the ledger ends an epoch behind the edge's back. `Confirmed` rules out another run from the same log, and says nothing of that.

## Fix

`route.uncovered` in `edge/cover.go` is the one test: on each link the steward has checked this run in, the expiry is within the horizon, and use is within quota.
Every answer that shows a reservation marks it `unconfirmed` if it fails, and `barred` refuses any change to it, the mover's included.

That alone stops the overbooking, but a frozen edge could still win new quota and so revive a reservation that had expired. So a check-in also waits until the book holds nothing that
the steward may have given away: up to the old horizon after a reclaim, and up to the date of a refounding. The second closes a lead that nobody had run. A refounded steward takes an edge's claims
without a test of fit, and the guard before it went by the edge's own clock. The simulator overbooked that way too, to 120%. A slow wall clock over a long cut is the same fault with a smaller lag.

`TestAForfeitedReservationIsNotConfirmedByAnotherSteward` and `TestAFreezeAcrossTheHorizonExtendsNothing` overbook without the fix.

| Option | Verdict |
| --- | --- |
| Move the edge's clock up to the old horizon | One steward's word would end all of an edge's reservations for good, those of other stewards too. Waiting costs no more than the freeze, and ends when any peer answers. Not built. |
| Spread a forfeit through the other stewards and the backups | It covers one of the two cases, and only if those were told. Not built. |
| Test each class limit's share too | An edge learns of a new limit before it is granted any of it, so one that is cut off then could renew nothing. The ledger copies a limit's charges from its link's, so the link's test is enough. |

## Cost

From a new run or a refounding until a steward has checked the edge in, the reservations on its links read as `unconfirmed`, and cannot be modified or moved off those links.
They could not be extended before either. `TestARunThatOnlyOneStewardKnowsOfAcknowledgesNoRelease` demanded the old answer, and now looks at the Release itself.

Not changed: until a frozen edge hears anything, it reads an expired reservation as live. Nothing on the machine shows the freeze.
