# Our own log, against pebble's framing and embedded stores

## What was compared

`experiments/stores`: 200,000 live; each step looks up and admits one id, and looks up and releases another. One core of a
quiet machine, real syncs, two runs each. Tombstones, an index by expiry and the logs' compaction are left out.

| Store | Steps a second, a sync each | 128 to a sync | p99 of such a group | Peak memory |
| --- | --- | --- | --- | --- |
| `book` and `wal` | 3,700, 3,800 | 231,000, 252,000 | 1.0, 0.9 ms | 74 MiB |
| `book` and pebble's `record` | 4,900, 4,800 | 274,000, 237,000 | 0.7, 0.9 ms | 74 MiB |
| pebble | 4,100, 3,900 | 44,000, 46,000 | 23 ms | 72-78 MiB |
| bbolt | 1,700, 1,600 | 17,000, 15,000 | 14-15 ms | 142 MiB |

Sharing a sync is worth a factor of 60. Both stores miss the 5 ms at a fifth of a log's rate or less.

`record` is as fast as ours in groups, and 60 µs quicker for a lone sync. The framing was written before this table, on other
grounds. `record` frames one file, and most of the work is elsewhere: many segments, trimming, writing again after a failed
sync, and running on a full disk. It also links 21 modules, an error-reporting client among them, and an earlier measurement
gave it 17 MiB of memory against 7.5. The test file system had to be ours too, as it must forget dirty pages when a sync fails.

## Telling a torn end from damage

Each piece names the one before it and the last that was known to be synced. Earlier drafts failed on paper:

- **Offsets and a run number, without the link.** If corruption took a whole run, an older run's torn remnant could fill the gap.
- **Reading forwards from the last known sync.** A batch that ends in a trim frees the segment in which it began. Once that is
  reused the batch cannot be walked, and a sound log reads as damaged. Reading backwards from the newest whole frame needs
  nothing before the base.
- **A new segment at each start.** A node that restarts again and again on a full disk would run out. It now goes on in place.
- **A sync at start.** After a failed sync Linux still shows the pages, and the next sync succeeds without them. So the start
  writes the unproven end again.

A quiet log's last frame has no successor to vouch for it, so a 48-byte seal follows it, unsynced.

## Checking the tests

Ten bugs were planted, and the first tests caught seven. "Use the first copy of a piece that was written twice" and "no folder sync
at start" survived, since nothing overwrote the segments that recovery had freed; both are now caught. The tenth, no sync of the
top folder at start, still survives: every path that I could find syncs it again before it matters.

The first pool never shrank below two of its largest segments, and kept 1.9 MB for 20 KB of data. It now replaces outgrown ones.

## What it cannot do

- If the last batch and its seal are both wiped out, the log looks like an older one. The witnesses have to catch that.
- A log keeps half as much again as it last needed, so steady compaction goes on with the disk full. One that is still growing
  stops when its spares run out, and waits for space even if its reservations then expire: the frame in flight is in the way of
  the compaction that would help.
