# A loss of power on 0.7.0 passed for a lost disk

**Found by** a model tester, in the last recorded check under faults.

**How it showed.** An edge of 0.7.0 lost power on an untrusted disk, started, and admitted again. It was upgraded seconds later, and then rejected every undated `Reserve` on an empty link until a minute after that start.

**Cause.** Only 0.8.0 leaves [the tombstone](../dated-reserves.md) which says that a break lost nothing. An edge that lacks it assumes the worst.

**Not fixed.** The conversion could leave the tombstone, if the older log said why it broke. I ran two histories on 0.7.0: a loss of power, and an older copy of the folder that was put back after a Release which no backup had.
Both starts took the disk's own log, and the two states that they logged differ only in ids, positions and times. So the tombstone would let a late Reserve revive the id that the second history has released.

It now takes a full stop of the cluster within that minute, since a node of 0.7.0 cannot be upgraded alone. Nothing is lost or overbooked.

**Test.** `TestKnownIssueAnUpgradeAfterAPowerLossAsksForDates`.
