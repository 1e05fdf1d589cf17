# A quiet tenant beside a flood

**Problem.** [Sharing the API](fair-api.md) kept a flood from shutting another tenant out, but only 9 of 33 runs of `edge tenants` had the quiet tenant's p99 within 5 ms. Nobody had profiled it.

## Where the time went

A scratch build noted when each of the quiet tenant's calls reached the machine and was answered, and I matched `perf` samples to the slowest 3%. That leaves out the generator's own delays.
The log was in memory, the guest had a load of 60 to 100, and [a plain request](request-path.md) already made no garbage. Each row is one run of 3.5 s. The edge was on its core for over 95% of those waits.

| Flood | p50; p99, ms | The collector | The flood's own calls | Events, copies and the log | Expiry | Garbage, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.5; 3.2 | 3% | | 23% | 3% | 6 |
| 4,000 calls | 1.7; 5.3 | 2% | 25% | 50% | 9% | 22 |
| 1,000 gRPC connections | 1.0; 3.4 | 31% | 24% | 23% | 4% | 13 |
| 5,000 HTTP/1.1 connections | 1.0; 4.5 | 35% | 24% | 14% | 4% | |
| Batches of 1,000 | 1.9; 6.3 | | 26% | 50% | 11% | |
| The same in JSON | 1.5; 7.1 | 15% | 17% | 38% | 10% | 77 |
| Atomic batches | 1.2; 9.8 | 24% | 39% | 13% | 6% | 44 |
| 300 streams | 1.8; 9.7 | 22% | 24% | 27% | 9% | |
| 8,000 waits | 1.8; 7.9 | 21% | 28% | 25% | 4% | 35 |
| 300 watchers | 0.9; 4.7 | 28% | 24% | 15% | | 400 |
| 500 readers of pages | 0.8; 5.4 | 25% | 39% | 14% | | 147 |
| 1,000 slow callers | 0.5; 4.0 | 47% | 15% | 8% | | 64 |

I had expected the record of rejections to show. It is under a tenth of the garbage beside the waits, and the other floods have no rejections. There were three causes.

1. **Rounds.** A call needs the core to be read, to be written to the log, to hear of its sync and to be answered. Each time it waited out a round of the flood's two stints and their commit, so even the median was three times the usual.
2. **Collections.** Go does not look at the network while its sweeper can run, so on one core a sweep stops everybody.
3. **What the flood leaves to do:** its volumes of events, copies and expiries.

The floor is the row without a flood, and one round in which the edge has yet to hear the call.

## A backlog stands aside

Work that is behind anyway now waits for other parties' short calls. [Sharing the API](fair-api.md) had turned that down, because a tenant that always has a call under way would hold the busiest to a fifth of the core.

| Question | Options | Kept |
| --- | --- | --- |
| Who is the flood? | The party with more stints cannot be told: a quiet one has two for each call, which is as many as a flood gets. The one with more calls in flight cannot either, since a flood's calls wait in its sockets. | The pieces of a long job, and a party whose last eight stints have each left work over. Two ordinary tenants never wait for each other. |
| What does it wait for? | Any call would let floods wait for each other. | Another party's calls of under 32 operations, unless that party is behind too, and only until they are answered or begin to wait for quota. |
| For how long? | Readers repay each wait at once. A quarter of the calls would then arrive while the flood is being repaid, and set the p99. | 2 ms at a time, from a budget of half of the time. |

The flood also lets other goroutines go first after each look at the network, since that look may have found the quiet call.

These are three runs by turns of one build with and without it, on a guest of its own. Three clusters shared one disk, whose bare sync had a p99 of 1 to 8 ms, so the tails are worse than one cluster's.
The host disturbed the third run without it, and the second with it.

| Flood | p50 without, ms | With | p99 without | With | The flood's thousands a second, without | With |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1.2; 1.1; 3.8 | 1.2; 1.2; 1.1 | 4.3; 3.0; 13 | 2.8; 2.9; 3.3 | | |
| 4,000 calls | 3.7; 3.1; 3.7 | 2.0; 1.9; 1.7 | 9.0; 7.7; 11 | 7.6; 5.3; 5.2 | 40; 53; 45 | 34; 36; 47 |
| 1,000 gRPC connections | 2.4; 2.1; 4.7 | 1.5; 1.5; 1.5 | 7.1; 5.4; 30 | 4.6; 3.6; 5.1 | 7.7; 9.6; 7.4 | 6.7; 7.1; 7.5 |
| 5,000 HTTP/1.1 connections | 2.2; 2.4; 4.2 | 1.6; 1.8; 1.6 | 6.7; 8.5; 13 | 18; 12; 7.5 | 4.7; 4.7; 4.1 | 4.0; 3.1; 3.4 |
| Batches of 1,000 | 2.7; 2.7; 3.2 | 2.2; 2.1; 1.7 | 7.8; 7.7; 12 | 7.9; 5.6; 5.4 | 62; 62; 62 | 59; 61; 62 |
| The same in JSON | 3.4; 2.4; 6.2 | 1.7; 1.7; 1.7 | 10; 6.7; 17 | 4.9; 5.9; 5.6 | 50; 49; 48 | 48; 47; 49 |
| Atomic batches | 1.8; 2.2; 5.2 | 1.8; 2.1; 1.7 | 6.5; 7.2; 17 | 5.7; 5.8; 6.2 | 27; 27; 26 | 26; 26; 27 |
| 300 streams | 4.1; 3.0; 3.8 | 2.4; 2.1; 1.7 | 12; 9.3; 12 | 13; 6.9; 6.2 | 37; 53; 50 | 34; 41; 54 |
| 8,000 waits | 4.0; 4.4; 7.2 | 2.4; 2.7; 2.5 | 10; 14; 23 | 7.1; 7.2; 7.8 | 30; 28; 24 | 23; 19; 20 |

Readers already stood aside, and I left their rows out. The median falls by a third or more beside most floods, and a flood of single calls gets up to 30% less through. It [loses about half](trying-the-hot-edge.md) beside a caller that never rests.
Beside 5,000 connections the p99 is no better, and may be worse. With the log in memory, on the busy guest, the median inside the edge fell from 1.7 to 0.75 ms beside 4,000 calls, and from 1.9 to 0.6 beside batches.

On a disk a call takes about a millisecond, so 500 a second may use up a budget of half. I tried four fifths, with one cluster on the disk and with [storage in slices](hot-edge-storage.md).
The host disturbed both third runs and the second with four fifths, and the first beside 4,000 calls met a bare sync of 35 ms. The difference is within that noise, so the smaller budget stays.

| p99, ms | Half | Four fifths |
| --- | --- | --- |
| 4,000 calls | 105; 4.1; 6.8 | 4.4; 4.6; 9.8 |
| 5,000 HTTP/1.1 connections | 14; 4.9; 11 | 5.0; 3.0; 7.4 |
| Batches of 1,000 | 5.1; 6.3; 4.9 | 3.5; 4.8; 8.0 |
| 300 streams | 8.8; 15; 12 | 7.7; 6.1; 13 |
| 8,000 waits | 6.7; 6.3; 12 | 5.3; 13; 14 |

## Garbage

| Flood | Cause | Change | MB/s before | After |
| --- | --- | --- | --- | --- |
| Pages, watchers and slow readers | A list and its messages for each page | The caller lends a `call.Room`, and the messages are pooled. A page that watchers share gives its room back once it is in protobuf. | 147; 400; 64 | 28; 124; 45 |
| Batches in JSON | Each was split by `encoding/json`, and never recycled | The plain reader takes the whole batch into an arena, with pauses. | 77 | Not measured |
| Atomic batches | [The trial's closures](request-path.md#an-atomic-batch) | Lists that are used again | 44 | 8 |

The streams' inboxes grow by doubling, to several times their window. [Holding them to it](../experiments/floods/inbox.patch) took the peak from 279 to 294 MiB down to 253 to 267, and the p99 from 7.6 to 8.6 ms to 8.0 to 12. I dropped it.

I did not ration watchers that read old events. One that replays a busy edge's history would then fall off its end.

## What stands in the way

**The aim of every run within 5 ms is missed.** Of the 15 runs above with the five hardest floods, 3 met it.

- Beside streams and connections the heap grows to 220 to 330 MiB within the measured seconds, and thousands of stacks must be scanned. Each collection then stops the edge for several milliseconds.
- Beside the waits, the edge repeats up to 256 kept requests in one step and encodes a whole frame's answers in another. No stint governs those.
- An atomic batch of 128 holds the core for up to a millisecond, and cannot be cut.
- A flood makes the disk slower: the bare sync's p99 beside it was 1.1 to 3.8 ms, against 1.0 without one.

## A quarter, in the end

A [model tester](trying-the-hot-edge.md) found that a budget of half costs a busy tenant 43% to 62% of its rate beside one caller that never rests, with the core a third idle. A tenant that needs over half of an edge then never catches up after a stall. With a quarter it loses about 29%.
So the two ran by turns on a quiet machine, with one cluster on the disk.

| The quiet tenant's p99, ms | Half | **A quarter,** as shipped |
| --- | --- | --- |
| 4,000 calls | 4.9; 4.5; 4.6 | 4.6; 4.7; 5.7 |
| 1,000 gRPC connections | 4.5; 4.1; 4.2 | 4.0; 4.2; 3.8 |
| 5,000 HTTP/1.1 connections | 35; 4.0; 4.7 | 3.3; 4.5; 9.3 |
| Batches of 1,000 | 6.1; 5.2; 5.4 | 6.3; 4.3; 5.8 |
| The same in JSON | 5.1; 4.1; 4.4 | 4.8; 4.8; 5.2 |
| Atomic batches | 4.9; 4.3; 4.2 | 5.9; 5.0; 4.2 |
| 300 streams | 15; 5.9; 8.4 | 7.2; 6.0; 6.2 |
| 8,000 waits | 7.3; 5.8; 5.6 | 6.8; 8.4; 5.7 |
| Runs within 5 ms, of 24 | 13 | 11 |

The medians are the same to within 0.2 ms in most rows. That difference is too small to pay for halving another tenant's rate.
