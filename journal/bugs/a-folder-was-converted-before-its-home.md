# A folder was converted before its home was upgraded

**Found by** a model tester, on real processes.

**How it showed.** In a full stop, the new release was started on two edges, one with an empty disk. The other converted its folder, and could not go back.

**Cause.** Members may have been replaced long ago, so their silence was outweighed by any message from a peer of this release. An empty folder waits for nobody.

**Fix.** Only a message that takes a steward's leader counts: a redirect, a standing, an invitation, a seal or a shipment. A waiting node asks each peer that pings it who leads its home.

**Cost.** A node whose known members are all gone waits until some steward has a leader.

**Test.** `TestOnlyALeaderShowsThatSilentMembersHaveBeenUpgradedOrReplaced`.
