# Six wrong answers to operators

Each has a test that failed first.

| Fault | Fix | Weighed, and not built |
| --- | --- | --- |
| `links_overdrawn` was zero while a class could not renew. | A link counts once if it or any of its limits is overdrawn. A path is fenced only if that binds every class. | |
| `apply` lowered `copy_size` below an edge's log, and the alert blamed the disk. | Each edge gives the least size that it needs. `apply` asks them all before a lowering, and a full log has its own health and alert. | Asking about every lowering teaches operators to pass `--yes`. |
| An edge on an earlier release read as silent, with advice to end its fence. That edge still admits, so the advice could overbook. | The handshake had the cause all along. It is now a health, and such nodes count as in reach. | |
| `cert issue` from an old folder made a node that could not start. | It asks as `cert renew` does. The cluster's counts of revocations are kept beside the folder's plan, so no second plan with the same version is written. | |
| A proxy that accepted a connection and forwarded nothing held a link up for 30 s. | A brief dial runs beside the patient one every 5 s. | A shorter time-out sends a busy node's callers to the back of its queue. The price of this fix is that a paused node finds up to six times as many handshakes waiting. |

## Converting a backup's copy

A backup may be a far smaller machine than its edge, but it read the copy's files, its frames and all of its reservations into memory at once.
It now indexes the segments by stretches, and replays the copy from the disk once for each 131,072 ids. One sixty-fourth of the ids is replayed first, to count them.

| A copy with a million reservations, in 37 MB | Peak, MiB | Seconds |
| --- | --- | --- |
| Whole | 420, 425 | 2.0, 2.2 |
| A shard for each 12 MB of the copy | 156, 156 | 2.0, 2.4 |
| **A shard for each 131,072 ids** | 68, 69 | 4.7, 4.8 |

The last row is the test's, which also writes the copy and forces a collection every 10 ms, so it flatters the memory and overstates the time.
Shards by bytes lost because a real log has several times as many bytes for each id, and would be read that much more often. The node's own log is still converted whole, since its sessions wait for that.

Comparing five shards with one, on five stored folders, found a crash in my first version: a restated event of another shard's id had no number.
