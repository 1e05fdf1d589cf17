# A slow disk set the pace of a refill, and of a steward

Found by chaos with tiny limits, in which about one seed in 2,000 to 6,000 ended in `no-backup` or `stuck`. That failed `TestPromisesHoldWithTinyLimits` on about 7% of the commits that shift seeds.
Each made steady progress, and [the first look](../sweeping-the-fixes.md) blamed the tiny limits. They only made some rules show that bind the shipped build too, at a larger size.

## One slice in each sync

A hurried compaction is meant to restate a slice every millisecond. But only one frame is in flight, and a frame took one slice, so with syncs of 40 ms it restated 32 KiB in 40 ms.
In the seed that I read, 500 frames in a row were empty, since their slices met only cancelled tombstones, and each still waited for its sync. A backup that needed a base waited behind all that.

A frame now takes a slice for each millisecond that has passed since the last, up to eight. It takes the further ones only while the best backup's line has room for them, so
[new admits do not queue behind a refill](refill-delays-new-admits.md). `TestARefillIsNotPacedByTheEdgesSyncs` refills a backup of 12,000 long reservations over such a disk: 11.4 s before, 2.1 s now.

**Cost.** Where a sync takes 8 ms or more, a step of a hurried compaction restates up to 256 KiB, and a request waits for a frame of that size. A disk that syncs within 2 ms sees no change.

## Jitter was taken for a queue

With that fixed, the tail was hardly shorter. A refill's window narrowed at every round trip that was 20 ms over the quickest, and on a line whose delay varies by 30 ms most are.
It stayed at its least, and one compaction took 13 s. A queue delays every shipment, so the window now narrows only after eight slow trips running. It still widens only after a quick one.
`TestJitterIsNotTakenForAQueue` shows it. The cost is that a line which becomes slower keeps its queue for seven more receipts.

## A full keeper waited for two timers

Once some seeds had long ids, one in about 10,000 missed the deadline again. A keeper that holds too much for its disk refuses frames. It then waited for its lazy sync, and its edge for the next poll, so each window took about a second.
A keeper now syncs when it is half full, and the edge asks a full one again after 50 ms, for as long as its disk is saving. `TestAStreamThatFillsItsKeeperWaitsOnlyForTheDisk` fails without either.

I had built the first half earlier and taken it out, because the real store already syncs at 256 KiB. That does hide it in the shipped build, but the wait for the poll was real on any disk that is slower than the line.

## Full entries waited for company

A leader keeps two entries in flight, so that operations share the next. It did so also when the next was full, which capped a steward at two full entries for each commit, and let the backlog grow past that.
A full entry now goes at once, up to 16 in flight, which bounds the memory while nothing commits. `TestFullEntriesDoNotWaitForEarlierOnes` shows it.

## What lost

- **A larger slice, in proportion to the wait.** A slice is turned into a count of records, so it would still have paid a sync for a stretch of cancelled tombstones.
- **Beginning the compaction again for a backup that needs a base.** A backup that keeps falling behind would keep the log from ever being trimmed.
- **Longer deadlines.** They would have excused the same slowness in the shipped build.

## Finding more of so rare a thing

Halve the deadlines in an overlay. With 8 s for the backups in place of 17, `no-backup` ended 5 of 3,600 tiny seeds at first, 3 of 4,000 with several slices in a frame, and none of 4,000 once jitter was told from a queue.
The seeds that were `stuck` after 5 s were of another kind: in the one that I followed to its end, [the checker had not waited for a leaving edge](../checking-the-copies.md#mistakes-of-the-checker).
I met no seed with a steward's backlog, so that fix rests on the earlier trace and its own test.
