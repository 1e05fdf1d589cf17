# A full disk stopped a backup's copies for good

**Found by** a model tester of the changes to disk space, with `full-disks-wedge-copies.py`, which is in `experiments/cases`.

**How it showed.** Three edges on disks of 32 MiB each renewed 16,000 reservations 20 times, and no call was refused. All six copies stopped, while the cluster's `status` said that all three edges were ok.
After a lost disk, none of 100 admits that were 5 s old came back. Releasing the reservations did not help.

**Cause.** A copy must take every frame up to its next trim before it frees anything, and could not begin again. Each log kept its spare segments whatever the others lacked, and the edge planned [its own log](full-disk-wedges-log.md) as if the whole disk were its own.

## Fix

This fix [lost data](stopped-copy-erased-too-soon.md), [wasted spares](spares-given-to-nobody.md) and [left quiet logs too little](copy-takes-a-quiet-logs-part.md). Those entries give the present rules and costs.

1. **The logs share the disk** (`wal/neighbours.go`). The edge's log and each copy have a claim to four times their length, or to an equal part if the disk has not that much. None takes another's claim for spares, and spares are given up to a log that cannot go on.
   The edge always keeps two thirds of its reserve, in which it can compact. Copies now leave the disk's last MiB to the plan too.
2. **The edge plans by what the copies leave** (`Space.Claimed`). It compacts sooner, restates fewer events and refuses new ids by that figure. It still stalls only for real want of space.
3. **A copy that has had no room for 2 s stops, and asks to begin again** (`NoRoom`). The edge answers on the terms for [an unreadable copy](read-error-erases-copy.md): it is not in doubt, and another backup has synced all of its log.
   If every backup is stopped, the poorest copy goes once the edge's own disk has shown that it saves, and the other waits until that one is whole. A copy stays while a new one would not fit.
   The store drops the waiting frames that an erasure follows, since it has no room to write them first.
4. **`status` names** the nodes that cannot save their copies, and the edges with a running backup that has not kept up for 10 s. The alert `BackupBehind` fires for one backup of two, as `NoBackup` does for both.

The script now restores 100 of 100. Three such edges that admit until they are refused, and then renew ten times, have no renewal refused. In each of three runs some copies stopped; in the two that we watched to the end, all had caught up within 10 s.

## What else was tried or weighed

- At first any copy that fitted once could begin again. On real processes two small backups then kept stopping: the compaction that refills one needs twice the room at the other. Beside a sound copy, one must now fit twice.
- Two logs that looked at the free space together both took it, and with it part of the last MiB. Segments that are being made now count as taken.
- A fixed third of the disk for each log is simpler, but an edge whose neighbours are idle would admit a third of what it can.
- Backups could tell an edge their room, so that it refused new ids or dropped events for their sake. One small disk would then limit six edges. Not built.

## Cost, and what is left

A small disk admits less while its copies are large: about 33,000 reservations at each of three busy edges on 32 MiB. Each fresh start of a copy costs a compaction, and the edge has one copy fewer meanwhile. With a single backup it has none, so its own disk must last through the refill.

A backup that cannot hold the edge's restated log, with its events, stays stopped until it has more space. So does one whose edge is in doubt, is on the fifth release, or has its other backup away. `status` says so, and `TestKnownIssueAdmitsThatNoBackupHasRoomForGoWithTheDisk` shows what a lost disk then costs.

## Tests

Each group was seen to fail with its rule taken out.

- `wal/neighbours_test.go`: spares given up, the last MiB, the claims, and an erasure on a full disk.
- `edge/noroom_test.go`: copies begin again one at a time, and not while they would not fit or the edge's disk has failed. The edge's log stays within what is left to it.
- `TestStatusNamesTheCopiesThatAreNotUpToDate`, in `internal/serve/operator`.
