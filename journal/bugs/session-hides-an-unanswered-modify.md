# After a Modify timed out, a session showed terms that the edge no longer held

**Found by** a model tester of the clients, with `session-hides-timed-out-modify.py` and `session-hides-waiting-modify.py`.

**How it showed.** A `Session.Modify` to another path timed out and landed. `Reservation` showed the old path for a third of the ttl, so an owner that relied on it sent where nothing was booked.

**Causes.** The session was to renew at once, but did not if a renewal was under way, which then showed the old terms. And a Modify that waits for quota can land after any renewal.

**Fix** (`client/renewal.go`). The session first sends a Modify that keeps the terms, at the revision which the unanswered one named. Only one of the two can take effect, and the renewal that follows shows which.
A step that was under way is repeated at once. Looking again after the longest `wait` would be simpler, but would miss a Modify that a proxy holds.

If that step goes unanswered too, the renewal goes first. It is left out where the attempt started from before a lost change, since a new revision would hide that loss.

**Cost.** A Modify that did not land leaves a `KIND_CHANGED` event and a new revision. An owner that repeats it with the old revision gets `aborted`.

**Tests.** `TestARenewalFromBeforeAnUnansweredModifyIsRepeatedAtOnce` and `TestAnUnansweredModifyCannotLandAfterTheSessionHasShownItsOutcome` fail without the fix. `TestShuttingOutAModifyHoldsUpNoRenewal` guards the renewals.
