# The core's share of one core, and of memory

[beside-the-floor.md](beside-the-floor.md) left a saturated stream at 6.6 times its floor's CPU. This entry takes the decision, the log and the start.
**A start now takes about a third of the memory, and a lost disk is restored sooner. The stream gained 5%, and misses its aim of 3 by far. Cuts under thousands of links still miss 5 ms.**

*Busy* is an overloaded 32-core Xeon, and *quiet* a 32-core EPYC guest that ran nothing else. "Before" is f3e7481d. `edge` is `benchmarks/edge`.

## The stream's roofline

Each sample of one profile went to the first row that its stack matched (busy, before; a pair took 5.9 times the floor's).

| Part | % | In floors |
| --- | --- | --- |
| Admit | 10.2 | 0.60 |
| The book | 7.0 | 0.41 |
| Quota and the policy | 5.4 | 0.32 |
| Holding answers until the sync | 5.3 | 0.31 |
| Charge | 5.2 | 0.30 |
| Usage, with the lists of sizes | 4.2 | 0.25 |
| Events in memory, and volumes | 7.8 | 0.46 |
| Records, the log's files and syncs | 11.8 | 0.69 |
| Shipping to two backups | 7.2 | 0.42 |
| The rest of the core | 2.4 | 0.14 |
| The API, garbage and the scheduler | 33.6 | 1.97 |

No function of ours has 3%. With the API as it is, an aim of 3 leaves one floor for the rest, which takes 3.9. The log and shipping alone take 1.1, much of it in the kernel and in TLS.
Without any volumes or lists of sizes the edge would still be at 5.2. So I see no way to 3 that keeps backups, events, tombstones and the policy.

Four builds in one `edge -transport stream -rates 250 -skip 250 -window 10s beside` agree to about 1% from run to run, even on the busy machine.

| Change | CPU over that before, three runs | By itself, in points of one pair of profiles |
| --- | --- | --- |
| Answers wait with their frame, and the list is handed over whole. The smaller book came with it. | 0.99, 0.98, 0.97 | Answers -2, the book +0.9 |
| Then the next four together | 0.95, 0.94, 0.94 | |
| A page of events is cleared when it is taken | | -0.5 |
| A link remembers where each size is listed | | -0.6 |
| An answer is copied once on its way in | | -0.3 |
| The packer keeps six numbers, and not a whole event | | 0 |
| Not kept: the mode set in place, and clearing ahead in the list of answers | 0.95, 0.94, 0.94 | |

The earlier entry guessed that copies of structs were only waiting for stores that had missed the cache. That was right for one: 95% of `delist`'s time was in one copy just after an event was stored, and clearing the page halved it.

Standbys, loans of links and hints arrived meanwhile. With them the build is **level with before** (0.99, 1.00, 1.00), and 1.20 to 1.28 times 36f29d99. A profile showed no one place that took the gain back.
I did not build sizes for each route in place of each link. It could save 2.5 points at most, and would change who gives way.

## A Valkey broker

`edge -valkey valkey-server -transport stream,grpc beside` runs a broker of two Lua functions on Valkey 9.1 beside the builds, with TLS and the same calls. It has no replicas, events or tombstones.

| The broker's CPU over ours (busy) | Beside one build | Beside three and the floor | Aim |
| --- | --- | --- | --- |
| Pipelined, against a stream | **5.8** | **5.0, 5.1, 5.1** | 6 |
| One call on each connection, against unary gRPC | **2.6** | **2.3, 2.6, 2.4** | 6 |
| At 250 a second | 0.83; 0.88 | | |

In the second column, 36f29d99 had 6.1 to 6.4 and 2.6 to 3.0.

## A reservation's bytes

These are of the heap, for 1.5 million with ids as long as a UUID.

| | Before | Now |
| --- | --- | --- |
| The slot, which no longer holds the key | 72 | 56 |
| The text, padded to 4 bytes and not 8 | 40 | 36 |
| The index, which is near its emptiest at that size, and the rest | 21 | 21 |
| All | 133 | 113 |

A key is a hash of the id, so a look-up now hashes the stored text. A listed tenant's key is a SHA-256, and is kept behind the text: **those reservations gain at most the padding**.
In one run each, a replayed record went from 220 ns to 260, and an expiry from 200 to 270. A whole start takes as long as it did.
Counted as the process's whole memory over its reservations, the figure is **166 to 175**.

Packing the rate into 40 bits would save 8 more, and a fuller index up to 8. I built neither. The first is less plain, and the second lengthens every probe.

## A start's peak

A start copied the whole log into memory. It now holds the last 4 MiB, which a backup may lack, and reads the rest through one buffer: for its digest, for unfinished rewrites, and to replay it.
That takes no longer, since touching new memory had cost about as much.

| `edge -live 1500000 restart`, peak MiB (busy) | A short log | A long one |
| --- | --- | --- |
| Before | 370 to 382 | 643 to 666 |
| The log is streamed | 275 | 281 |
| The smaller book | 244 to 248 | 252 to 255 |
| One buffer for all passes, and less garbage from events | 237 to 239 | 245 to 252 |

The live heap is 177 MiB, so the peak is **1.34 to 1.42** times that, and the aim is 1.3. Without the 25 MiB of the program's own file it is 1.2 to 1.3.
The rest is mostly events: a replay cannot know which of them volumes have, and keeps three times the usual number.
A backup's copy is still held whole while it is restored, and so is a log that is read again within one process. So the memory budget is unchanged.

## A List by owner

[commands-at-scale.md](commands-at-scale.md) declined chains, since they have no order that a cursor could name. A tree by slot has the scan's own order, so the cursor is the same and there is one path.
It is a treap whose ranks are hashes of the slots, at 8 bytes a slot and a map entry for each owner. An edge without owners pays nothing.

| `BenchmarkOwners`, µs, one run (busy) | Among 15,000: before; now | Among 1.5 million |
| --- | --- | --- |
| Finding an owner's four | 3.6; 0.45 | 246; 0.87 |
| Ending one and putting another | 0.50; 0.60 | 1.2; **2.1** |
| The same if one owner has them all | 0.96 now | **3.6** now |

So in a large table each owned reservation pays for a rare call. The search takes the same steps at any size, and what is left is cache misses.

## A trusted disk

Nothing needed changing. In three quiet runs of `edge -window 2s top`, with `-trust` and without, the ratio of the medians was 0.99, 1.10 and 1.08 at 250 a second, and 1.01, 1.06 and 1.04 at 6,000. The aim is 1.1.

## A lost disk with an hour of events

A profile by half seconds (busy, 16 s) showed two causes.

- For 3.5 s the edge fetched volumes beside the log, though callers wait only for the log. Volumes now wait while a copy is being fetched, read or saved. They do not wait for a dark backup.
- For 8 s the replay used 54% of the core. The host's timer counted from the start of a step but was set at its end, so each slice was followed by a rest of its own length. A restore now sleeps only for what is left.
  I kept the longer rest for an edge that serves, since it covers for slices that count too little.

Together they took `edge -rates 1355 -only backlog-restored stalls` from 13.9 and 13.2 s to 10.1 and 9.2 (quiet). In a third pair the host withheld cores: before took 15.6, and the new build's run was cut off before it lost its disk.
The volumes now return while the edge serves. I did not time admits in those seconds, which had a p99 of 5.9 to 6.8 ms when that was last so.

## Cuts under thousands of links

| `edge stalls`, p99 in ms, three runs (quiet) | Now | With a short kernel slice for the syncing threads |
| --- | --- | --- |
| 4,000 homes, 250 a second | 4.6, 4.9, **6.8** | 10, 4.7, 6.6 |
| 9,000 homes, 250 a second | **36, 31, 33** | 33, 38, 35 |
| 9,000 homes, 6,000 a second | **9.7, 7.6, 8.3** | 11, 11, 7.6 |
| Classes added to 4,000, 250 a second | **12**, 4.4, **14** | 20, 5.5, 5.4 |

The longest answer was 41 ms. While classes were added, 6 to 23 of the probes were refused.

Moving a member of a wide group took 12 µs (busy), where the pacer counts about 3.5. It now makes fewer look-ups, which I did not time alone, and which was not the cause of the tail.
**What follows is wrong: [the cause was a held frame](a-cut-held-up-the-log.md).** The cause is one collection. Marking 9,000 links takes 20 to 30 ms, in stretches of up to 8, and the mover's overdue slices fill the gaps. So the core is never idle for about 70 ms, and each of an answer's wake-ups waits its turn.
I had guessed that the kernel kept the syncing thread waiting. [That patch](../experiments/one-core/short-slice.patch) gained nothing. What is left to try is fewer objects for each link, or no slices during a collection, of which Go gives no notice.
