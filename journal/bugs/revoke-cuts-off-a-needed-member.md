# `cert revoke` cut off a member that `core-s1` needed

It is what [revocation-leaves-no-key.md](revocation-leaves-no-key.md) left open, from a model tester of the operator's tools (`revoke-leaves-no-new-key.py`).

**How it showed.** With one edge of three down, revoking another's key left `core-s1` without a leader. If only the revoked node had saved the change, no command could make it a valid key.

**Cause.** The command never asked whether the steward that commits it could do without the node.

**Fix.** It refuses while other members do not answer and the rest would be no majority. It names them, and says how to go on. `TestAKeyIsNotRevokedIfTheArbiterNeedsItsEdgeForMembersThatAreAway` in `operator` fails without that.

Refusing whenever the rest are no majority was the first idea. A cluster of one or two could then never revoke a key, so it is still allowed there while every member answers.

**Cost.** A commit and a question to each member, which waits for up to 2 s. A leaked key of a needed member stays valid until the absent ones are back, replaced or retired. A member that fails just after that can still leave the steward waiting for the new key.

## A member that answers, but cannot save

A model tester of this fix saw the command go ahead beside a member whose disk was frozen. Such a member answers the command's survey, but is no part of a majority.

Our first try counted the members that `status` shows with a stalled disk. Its unit test passed, but the real case failed twice in two runs: an idle node has nothing to write, and still showed as "ok" 10 s after the freeze.

So the check has moved from the command to the leader. That commits an entry, which gives every member something to save, and asks each to answer once it has. The same test has three cases of a stalled disk.
