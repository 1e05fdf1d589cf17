# The backups of an edge with a full disk exited with 0

**Found by** a model tester, on real processes.

**How it showed.** Another file filled an edge's disk, so its volumes gave way. Each backup was stopped in turn, exited with 0 and got a new disk. 79,999 of 180,000 events were lost.

**Cause.** An edge that was fetching nothing told a stopping or former backup that it needed nothing, also when it only lacked the room.

**Fix.** While it has no room for a whole volume, an edge counts every backup as one that it may yet fetch from.

**Cost.** Meanwhile those that have volumes exit with 4, and a former one cannot be retired. An edge with room for some volumes was [dealt with later](small-disks-hid-who-had-older-events.md).

**Test.** `TestTheKeepersOfAnEdgeWithNoRoomForEventsAreNeeded`.
