# A hot edge's storage, without garbage or bursts

**Problem.** At 25,000 reserves a second, one edge on one core had a p99 of 6 to 11 ms, and at 62,500 it took 200 MiB. A profile had put the slowest 1% down to garbage collections, and to the burst that packs, writes and sends a volume of events.
This entry is about the way from a decided record to the disk and the backups. No format, sync or promise has changed.

The latencies are from a quiet 32-core virtual machine with one disk, with the builds by turns, by this command. The profiles are from a busy machine, on which the same build's p99 varied twentyfold.

```sh
bin/edge -binary $PWD/bin/headroom -dir DIR -core 3 -clients 4 -live 200000 -window 3s -rates 6000,25000,62500 top
```

## The result

Each cell has three runs. The first two rows shared a machine, and so did the last two.

| p99, ms | 6,000 | 25,000 | 62,500 | MiB at 62,500 | Three edges at 6,000 each |
| --- | --- | --- | --- | --- | --- |
| Before, at 205f613a | 4.3, 3.1, 3.0 | 11.5, 5.8, 6.9 | 43, 14, 11 | 204 to 213 | |
| With this entry's changes alone, but for the collector's pace | 2.0, 2.2, 2.0 | 3.7, 3.9, 2.9 | 7.6, 8.2, 7.9 | 154 to 157 | |
| Requests without garbage, and of these changes only the journal's and the syncs' | | 8.1, 5.1, 4.9 | 21, 10, 8.2 | 152 to 163 | 4.6, 4.5, 4.4 |
| **Requests without garbage, and all of these changes** | | **3.5, 2.9, 3.0** | **6.0, 8.0, 6.3** | **105** | **3.3, 4.0, 3.6** |
| Aim | | 3 | 5 | 130 | 5 |

The last column is `experiments/commits/run.py bin/headroom 6000`. So memory and the three edges meet their aims, **but 25,000 a second misses by a little in most runs, and 62,500 in all.**

## Garbage

These are MB a second at 62,500 reserves a second, from allocation profiles of 3 s. Each row is one change, and none is now above 0.2.

| What was allocated | On the edge | On each backup | Now |
| --- | --- | --- | --- |
| The journal's debts, which grew by `append` | 30 | 30 | They lie in pooled sheets of 64 KiB. |
| A copy of each entry | 5.6 | 6 | A writer has one buffer for them. |
| A volume's draft, or its transfer | 8 | 7 | The draft keeps its buffer, and a transfer borrows one of the shelf's. |
| The volume again, behind its label | 7 | 7 | The shelf copies it into a buffer of its own. |
| The log's blocks | 5.7 | | They are used again once the disk, the backups and the standby have let go. |
| Shipments, and the list of the tail's frames | 1.6 | | One struct is lent to each call, and the list is a queue. |
| A large message's pieces, which grew by `append` | | 35 | They use the pool that encoding has. |
| Decoding a shipment or a piece | | 13 | The message refers to the bytes that were read. |
| A frame behind its header | | 6 | A copy has one buffer, which is emptied when all of it is synced. |
| **All that the process allocated, before** | **82** | **107** | |

With the requests' own garbage gone too, the edge allocates 4 MB a second, of which 2.6 are the growth of its tables of released ids. A backup allocates about 0.5.

### Who owns what

Memory that is used again is where losses come from, so there are only two rules.

- A frame that is `Lent` stays unchanged until it is reported saved. Whoever holds one longer calls `Frame.Kept`.
- A `Ship`, a `Mirror` or a `Piece` is valid only during the call that sends it, and a `Ship` or a `Piece` only during the one that receives it. Whoever holds one longer calls `wire.Kept`.

Memory is cleared when it is given back, so a late reader sees zeros in every run, and not another frame in a rare one. The simulator spoils each message that it has lent, and checks that no frame changes before it is saved.
Its runs with tiny limits have blocks of 1 KiB at most, which are used again all the time.

The log's blocks have one trap. A step may send a frame and drop it from the tail, and its messages leave only when it ends. So a block is freed by what was held when the last synced frame was *written*, which is a whole step earlier.

I weighed having every `Write` copy its frame. That is the simplest rule, but it would copy the largest plans and restatements once more, and every fake disk in the tests would have to follow.
A volume's label could go in front of the draft without a copy. The copy takes about 50 µs, and without it the draft, the disk and the readers would share one buffer, so I kept it.

### The collector's pace

A collection holds the core for about 5 ms, and its marking lasts 17 to 23. With 4 MB a second, the least allowance of 10 MiB would bring one every 2.5 s, which is near 1% of the time.
The pacer now allows six seconds' allocation, up to 24 MiB or half of the live heap. I did not time that alone.

## Bursts

Each row leaves one change out. They are six runs at 25,000 a second. Here, and in the tables above, nearby backups asked for short pieces too.

| Left out | p99, ms: the median, and the range | p99.9 |
| --- | --- | --- |
| Nothing | 3.3; 2.8 to 4.2 | 5.3; 4.4 to 6.6 |
| Packing at the pace of events | 3.6; 3.1 to 4.4 | 5.5; 4.4 to 7.5 |
| Sending a volume in slices and short pieces | 3.7; 3.4 to 4.2 | 5.5; 5.0 to 7.4 |
| Syncs that give up Go's processor | 3.2; 2.9 to 5.4 | **7.3; 6.0 to 7.9** |

Only the last is clearly beyond the noise. So the garbage was most of the gain, although the first profile had blamed the volumes at this rate.

- **Packing.** The pacer lengthens a step's turn by 20 events for each request, so a busy edge packed a volume in a few steps. It now packs two events for each new one, and the rest after a lull of 10 ms. It hurries when the log needs a volume, or events pile up.
- **Sending.** A volume left for each backup in one stretch of 32 writes. The sender now hears its callers every 150 µs, unless another large message waits behind. A standby that keeps up asks for 64 KiB at a time, since its frames queue behind a piece.
- **Syncs.** An execution trace showed what no profile had. A plain `fsync` keeps Go's one processor until the monitor thread next looks, and that sleeps for up to 10 ms. Each volume synced its folder so, for 0.5 ms. Each new segment had the folder's stamp written again, which held it for up to 3 ms. `fsync.File` gives the processor up first.
- **Writing.** A volume goes into the page cache 32 KiB at a time, as a new segment's zeros do. I did not time that alone.

## Where the time goes

These are shares of the edge's processor time at 50,000 a second on a disk, with the core full, in one profile of each build. The second has the requests' changes too.

| | Before | After |
| --- | --- | --- |
| Deciding, and recording that | 31% | 31% |
| Reading requests and answering them | 28% | 22% |
| The kernel's writes and syncs | 11% | 13% |
| The steps around a commit, the journal and the scheduler | 13% | 13% |
| Shipping frames | 6% | 6% |
| Volumes: packing, hashing and handing to the disk | 4% | 5% |
| Volumes: sending, and hearing the backups | 5% | 7% |
| New segments, checkpoints and the stamp | 2% | 3% |
| The collector's own goroutines | 0.5% | 0.3% |

So the collector was never much of the time, only of the tail.

## What was tried and taken out

Short pieces for backups cost about 3% of the core in that profile, since each question is a full step. These are four runs, with 2 s at each rate, in the order of the rows.

| p99, ms | 25,000 | 62,500 |
| --- | --- | --- |
| Short pieces for every nearby node | 3.5, 3.3, 2.8, 3.4 | 21, 22, 6.8, 33 |
| The same, and [a scheduler slice of 100 µs](../experiments/syncs/short-slice.patch) for the threads that sync | 2.9, 3.7, 3.0, 5.2 | 6.5, 8.8, 8.6, 7.5 |
| **Short pieces only for a standby,** as shipped | 3.2, 3.8, 3.0, 3.4 | 6.0, 9.4, 6.6, 6.4 |

I cannot explain the first row's runs of 21 to 33 ms. Whichever build ran first had the worst runs in the next table too, so the order may be the cause.
I suspected the edge's rest from yielding, which lasts 100 ms, but that never began in three runs at 37,500 a second on the busy machine.

A pair gains nothing at 6,000 a second on trusted disks. In four runs of `verify/doors/pair/takeovers -takeovers 0 -trust-disk`, its p99 was 4.0 to 4.7 ms before and 3.7 to 4.4 after. Its processes have many cores there, so I have no figure for a pair of one-core machines.

## What stands in the way

A request waits for the rest of one round of reading, deciding and committing, then for the frame that is in flight, and then for its own: about 2.5 rounds.
A round takes 0.55 ms at 25,000 a second and 0.9 at 62,500, which gives the medians of 1.4 and 2.4 ms. The limit is the disk's own: with no other work, [its p99 is 0.8 to 0.9 ms](where-a-paired-answer-waits.md#the-limit).
At 62,500 a second the requests themselves fill about two thirds of the core, so a host that is a tenth slower for a moment makes each round much longer.

To see what is left to gain in storage, I took its bulk work out altogether, which is unsafe. These are six runs at 62,500 a second, on a machine whose host was disturbed in some.

| | p50, ms | p99, ms |
| --- | --- | --- |
| As it is | 2.7 to 9.0 | 6.3 to 34 |
| No volume is sent | 2.0 to 3.7 | 5.9 to 18 |
| Nor written | 1.7 to 4.1 | 3.7 to 17 |
| Nor any checkpoint or zeros | 1.9 to 5.5 | 5.1 to 29 |

Even then 62,500 a second misses, so the way there is a cheaper request. These smaller things remain:

- A volume takes 58 bytes for an event with an id of 36, where the log takes 46, because a release names the id again. A backup could instead make its volumes from its copy of the log, if it read that.
- Making a volume's file holds Go's processor for 0.1 to 0.9 ms, and erasing one for 0.35. So does the last sync of a stamp.
- With steward machines, a volume's tag is computed in one piece, which I estimate at 0.3 ms with the processor's SHA instructions.
- A standby keeps the frames that it is sent, so it allocates about as many bytes as the log has.
