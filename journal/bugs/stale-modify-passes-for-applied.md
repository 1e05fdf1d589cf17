# Somebody else's change passed for the caller's own

**Found by** a model tester of the clients: `session-modify-skips-best-option.py` and `confirmed-modify-still-undone.py`.

**How it showed.** An operator lowered a session to 2 Mbps, and its owner's "25, or else 8, or else 2" was confirmed at 2 on an empty link. And a confirmed `Session.Modify` was undone by another caller's earlier, stalled one.

**Cause.** To a Modify from an earlier [revision](../revisions.md), the edge shows the reservation as it is if that has terms which it asks for. That is meant for a repeat. It weighs no option and does not move the revision.
A session that had not yet seen the other change got the same answer to its first attempt, and took it for success.

**The fix.** The answer says `outdated`. If none of its own attempts went unanswered, the client sends the Modify again from the revision shown.

The edge cannot settle it alone: in the second case the two callers send the very same request from the same revision. Answering `aborted` to every earlier revision would fail each call whose answer was lost.
A Get before each `Session.Modify` would only narrow the race.

**Tests.** `client/stale_test.go`, and `TestAModifyFromAnEarlierRevisionIsToldThatItChangedNothing` in `internal/core/edge`.

**Cost.** One field in `ModifyResponse`, and one more round trip in this case.

**Not covered.** If an attempt went unanswered *and* somebody else gave the reservation terms that it asks for, the client cannot tell whose they are. It returns them, since asking again could apply its change twice.
A batch's results do not have the field, but a caller who has made no earlier attempt can use `Modify` itself.
