# A gateway does not start beside one edge

**Found by** a model tester.

**How it showed.** Only one edge was in reach, and no steward machine. A gateway that restarted there from seeds refused to start. That of 0.7.0 starts.

**Cause.** [One edge's word is not enough](../first-directory.md) for a first directory.

**Fix.** A gateway or an export saves each directory. If too few nodes agree at its next start, it begins with that, as long as some seed answers and none has a newer one, which might revoke a key.
A Go program can do the same with `Directory.Message` and `Known`. Undoing the rule would let one stolen key take a gateway over, which is worse.

**Cost.** One file, synced at each change of the topology. A service that restarts so is as far behind as one that ran on through the cut, or that started with `--dir`.

**What has no fix.** At a first start, or if the one edge has a newer topology, an honest edge and a thief look alike.

**Tests.** `TestAServiceRestartsBesideOneEdgeThatKnowsNoNewerDirectory` and `TestKnownIssueAFleetDoesNotStartBesideOneEdge`.
