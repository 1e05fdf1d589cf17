# `cert revoke` of a needed member commits, fails, and leaves no valid key

Found on real processes by a model tester of the operator's tools: `revoke-leaves-no-new-key`. With one edge of three down, revoking the leader's key cut it off before its answer was passed on.
The command asked only the Arbiter's leader what had happened, and there was none. The folder never learned of the revocation, so each key that it made was revoked already.

A node saves only plans that are committed. So when the outcome of any change stays open, the command now asks the nodes in reach, and succeeds if they have it.

Writing the next key before the proposal was rejected. If that proposal is lost, a later revocation raises the count only to that key's, and leaves it valid.
So a revocation that only the revoked node has saved still needs a member to return, or a refounding.

It costs one survey after a change has failed. The test is `TestAChangeThatCostsItsOwnLeaderIsSettledByTheNodesInReach` in `cli`.
