# A session did not shut out a Modify from a revision that it had not seen

**Found by** a model, as what [the fix that added the shut-out](session-hides-an-unanswered-modify.md) had left open. It was shown against a fake edge, and not on real processes.

**How it showed.** Another caller changed the reservation. The owner read the new revision, named it in `Session.Modify`, and got no answer. The session renewed and showed the terms, and the Modify landed after that.

**Cause.** A shut-out restates the rate of the revision that it names, and the session did not know that rate. So it sent none.

**Fix** (`keepOpen` in `client/renewal.go`). The session remembers each such revision, and renews at once, as it did before. If a renewal shows one of them, the shut-out follows. A later revision ends the need.
Keeping only the highest would not do, since an owner can name one that the edge never had.

**Test.** `TestAnUnansweredModifyFromAnUnseenRevisionIsShutOut` failed before.

**Cost.** As with any shut-out, an owner that repeats the call with that revision gets `aborted`.
