# Edges planned for more than their backups could hold

**Found by** a model tester, with `uneven-regions-wedge-copies.py`.

**How it showed.** Five edges in regions of three and two had disks of 32 MiB. The three admitted 8,000 reservations each and renewed them, with no fault and no refusal. All six of their copies stopped, and after a lost disk none of the last 100 admits came back.

**Cause.** An edge sized its log and its events by its own disk, and took the room that the quiet copies there left. Its backups held more logs, and busier ones.

**Not fixed.** Commit 7db0eb0a had an edge plan for three quarters of an equal part, counting the logs on its own disk or at its most crowded backup, whichever were more. No log made spares beyond an equal part.
The script then restored 100 of 100. But an edge that already held more than that part [dropped its events](bug-upgrade-drops-all-events.md) and [made no reserve](bug-upgraded-edge-gets-no-reserve.md), with most of its disk free, so the commit was undone.
Those events went in plain use. This bug takes a lost disk, after `status` has named the backups that need space.

## What else was weighed

- A part that limits only growth must know what a log had before. The log does not say, and counting what it holds at each start would raise the limit with every restart.
- Limiting only the events would refuse nothing new, but two edges with 30,000 reservations each would still stop their copies.
- Backups could tell an edge their room. That would also cover unequal disks, but needs a new message.
- Erasing one of two copies that stopped together [has lost data](bug-stopped-copy-erased-too-soon.md).

## Test

`TestKnownIssueEdgesPlanForMoreThanFitsACrowdedBackupsEqualDisk` shows the stopped copy, and `TestKnownIssueAdmitsThatNoBackupHasRoomForGoWithTheDisk` the loss.
