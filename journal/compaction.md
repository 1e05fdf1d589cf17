# Compacting the log without a sync of its own

## The problem

The first compaction restated 512 reservations or 1,024 tombstones in each frame, and wrote frames back to back until it was done. At
1.5 million live its worst second had a p99 of 20 ms. At the top rate a minute's releases are 200 MB of tombstones, and every
compaction wrote and shipped all of them.

## What it does now

A frame that is being written anyway takes as many bytes again of live entries, or a quarter as many of tombstones. Tombstones are
scanned from the newest to the oldest, so most have been forgotten before their turn. A compaction hurries (32 KiB each millisecond)
only if a backup, a merge or a restart waits for it, or the log is six times its worth.

The price is a longer log, and so a longer worst restart. The choice between these was by arithmetic, for 85 bytes a reserve and
release, and only the last two were run:

| Tombstones restated | Bytes written, for each new byte | Longest log, in times its worth |
| --- | --- | --- |
| Never: wait a minute before trimming | 1 | 6 |
| As many bytes as are new, in no order | 2 | 4 |
| A quarter, the newest first (kept) | 1.25 | 4.2 |

I had meant to build the first, which removes the work altogether. But a new backup needs the tombstones restated anyway, so it would
have been a second way beside this one, for a fifth fewer bytes.

With the change from the second to the third, p99 at 120,000 reserves a second went from 5.4-9.6 ms to 4.3-4.5 in the undisturbed
runs. Those were separate benchmarks, with three generators and then four, so that is an indication and no more.

## What a slow compaction could have broken

A backup with no copy begins at a base, and its copy is whole only at the trim. A compaction that waits for traffic could leave it
incomplete for hours while it looked caught up. So the shipper says when a backup has begun at an unfinished base, and the compaction
hurries. `TestABackupThatJoinsDuringACompactionGetsAWholeCopy` fails without that.

Reading that code showed an older gap: a restart forgot a compaction under way, so such a backup stayed incomplete until the next
one. A start now finishes it.

## Shipping without copying

Each frame was copied when it was cut, again to join it with its neighbours, and twice for each backup as it was encoded: 62% of a busy
edge's garbage. Frames are now built end to end in blocks, joining is reslicing, and encoding uses pooled buffers. The blocks themselves
are still garbage. Reusing them would need the disk and the network to say when they are done with one, for perhaps half as many collections.

## Making room while the log grows

At the top rate a log grows for over a minute, and each new segment is first filled with zeros. That went in bursts: a sync for each 128 KiB, a millisecond apart,
for a third of the time. In the two quieter runs at 140,000 a second, three quarters of the answers later than 4 ms fell in them.

- Zeros are now handed to the disk without a flush, and a segment is synced once.
- The rest between steps grows with the spare segments in hand, so the filling settles at the log's own pace. A log that grows quickly therefore has less than
  half as much again in hand, until it stops growing.
- A step is 32 KiB, since 128 KiB of untouched pages could hold the core for 3 ms. Two pairs of runs on a busy machine showed no gain from this, so it rests on that reasoning alone.

Allocating the segments without zeros moved the cost into every sync, and was worse. For the backups alone it helped while zeros were synced in bursts, and not afterwards. The figures are in `busy-core.md`.

A second-by-second view then showed some of the worst seconds to be those in which live entries were restated, which doubles every frame. Where tombstones are over four times the live entries in
bytes, live entries now get a quarter too. By arithmetic the longest log is then about five times its worth.
