# A stale Modify was confirmed

**Found by** a model tester, on real processes.

**How it showed.** Two callers each added 5 Mbps at one revision, and the edge crashed during the second call. Both were confirmed, and the rate rose by 5.

**Cause.** After an unanswered attempt, the client took `outdated` for its own work. The edge cannot say who set the terms.

**Fix** (`client/modify.go`). A `Modify` that names a revision gives `Aborted` in both histories. One that names none is still confirmed, since it asked only for the terms.

**Cost.** A caller whose own attempt was applied now gets `Aborted`, and must read the reservation.

**Test.** `TestAModifyAtAnOutdatedRevisionIsNotConfirmedAfterAnUnansweredAttempt` fails without it.
`TestAHeldModifyDoesNotLandAfterALaterOneWhenTheOwnerNamesRevisions` relied on such a confirmation. It now wants `Aborted`, repeats the change at the present revision, and checks the same as before.
