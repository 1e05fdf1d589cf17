# A move held an empty link behind a long refusal

**Found by** a model tester, on real processes, in [the fix for a move that starved](an-urgent-move-starved-beside-lesser-sessions.md). 0.7.0 does the same.

**How it showed.** A first-class 600 Mbps was rerouted onto two links of 1 Gbps. A lesser reservation with 50 minutes left filled one, and was refused a renewal. The other was empty, and gave `LINK_FULL` to 500 Mbps of the first class at every try.

**Cause.** Once the refusals were made, the move did not park, and so held all its other links, whether or not anybody had given way there.

**Fix.** It parks again. It keeps only the links on which the steward has asked for refusals, and only while the awaited one needs no more. A move onto four crowded links still took one ttl, in 5 tries of 5.

**Cost.** Newcomers can fill a link that it has let go, and sessions then give way there too. From then on it keeps that link. Nothing in format.

**What stays.** On a link that it keeps, its own class is refused too. A steward does not know a request's class, and to let go is what starved it.

**Tests.** `TestAStrandedReservationHoldsNoLinkOnWhichNobodyGaveWayForIt` fails without the fix. `TestKnownIssueAStrandedReservationHoldsWhatWasGivenUpForItFromItsOwnClass` shows the rest.
