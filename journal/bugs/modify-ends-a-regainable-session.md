# A Modify ended a session that could have been regained

**Found by** a model tester of the clients (`modify-ends-a-regainable-session.py`). The script was lost, and the case was rebuilt from its name on real processes.

**How it showed.** A session's renewals were lost with a disk. Its owner raised it just before the restored expiry, and the answer was slow. `Done` closed at once, with two thirds of a confirmed ttl left.

**Cause.** The session [brought its deadline forward](modify-in-doubt-ends-sessions.md) to the expiry in that answer before it had tried to renew. It must, once its owner uses the new terms, since the fence covers only the old ones.

**Fix** (`client/confirm.go`). The owner is told last. `Session.Modify` first renews the modified reservation, or regains it.
If that fails and the expiry has passed, the call fails with its outcome open, and the session goes on as after an answer that never came.

**Test.** `TestAModifyThatBringsARestoredExpiryEndsNoSessionThatCanBeRegained` fails without it.

**Cost.** Such a Modify takes one or two more calls, each for up to `Patience`.

**What is left.** If that renewal fails while the stated expiry is still ahead, the Modify is confirmed, and the session has only until then to renew. Nothing holds the new terms for longer.
