# A gateway does not start beside one edge

**Found by** a model tester.

**How it showed.** Only one edge was in reach, and no steward machine. A gateway that restarted there from seeds refused to start. That of 0.7.0 starts.

**Cause.** [One edge's word is not enough](../first-directory.md) for a first directory.

**Fix.** None is built. Undoing the rule would let one stolen key take a gateway over, which is worse.

**Tests.** `TestKnownIssueAFleetDoesNotStartBesideOneEdge`.
