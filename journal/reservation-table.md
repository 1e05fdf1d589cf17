# The reservation table

## The problem

A hot edge holds 1.5 million reservations, and at the top rate a minute's releases leave six million tombstones or more.
It answers within 5 ms on one core, which the garbage collector shares.

## What was compared

`experiments/stores`, one core of a quiet machine, 1.5 million live, 128 admits and releases to a sync, two runs each:

| Table | Steps a second | p99 of a group | Longest | A full collection | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `map[string]*entry` and `container/heap` | 153,000, 177,000 | 5.9, 4.0 ms | 25, 21 ms | 353, 294 ms | 364, 362 MiB |
| Chunks without pointers (`book`) | 171,000, 211,000 | 1.3, 1.1 ms | 6.4, 4.1 ms | 10, 8 ms | 285, 300 MiB |

The map is nearly as fast on average. It loses on the collector, which has to visit every entry and id.
`book` then took 127 to 132 bytes for a live UUID and 38 for a tombstone (`BenchmarkTurnover`).

## Choices made by argument alone

- Scans run from the highest slot down, so growth cannot keep one from finishing, and zero can mean both start and end.
- Tombstones were to be one queue. A single time far in the future, from a stepped clock, would then have held up all
  behind it for ever. Moving it to the back would have broken the promise that a scan visits it once. So there are many
  short queues, in a heap.
- Ending a dead id again keeps the later time. Replay does not forget as it goes, so without that a second release of a
  forgotten id would have been forgotten early after a restart.

## Waiting for memory

At 120,000 reserves a second, finding the entry was 17% of the edge's time and the heap and slots another 8%, nearly all of it
cache misses. `Warm` loads for a whole batch in rounds. For 32 operations on 1.5 million entries it brought 29-31 µs down to
15-19 (`BenchmarkWarm`, three runs, on a busy machine).

The same misses were half of a mass expiry, at 1.7 µs an entry. Expiry, forgetting and replay are now warmed too. My first warming of
replay took a whole frame at a time, and the profile showed the misses still there: 2,000 keys are more than stay warm. It takes 64 now.

## Expiry without a heap of entries

After warming, the heap of expiries was still a fifth of the table's time at the top rate, and most of a mass expiry. Yet nearly every
entry leaves it by a release or an extension, and never comes to its top. Benchmarks of `book` with 1.5 million live, one run each on a busy machine:

| Order of expiry | 32 releases and admits | Mass expiry, an entry | Replay, a record |
| --- | --- | --- | --- |
| A heap of all entries | 18.0 µs | 1,340 ns | 600 ns |
| A heap of groups of 16 slots, each with its exact earliest | 14.5 µs | 345 ns | 595 ns |
| Groups of 64, each with a bound that is corrected when it falls due (kept) | 10.3 µs | 206 ns | 230 ns |

I expected the exact groups to do, since only one release in 16 takes a group's earliest entry. But renewals come oldest first, so
every one of them does, and replay gained nothing. With a mere bound a release or an extension does no work at all. The price is a wake-up
for an entry that has gone, and a walk over 64 slots for a lone expiry. The last row also decodes each record once where it was twice, and no longer
loads ids that a replayed extension will not touch, so its replay figure is not the groups' alone. An entry is 20 bytes smaller.

A mass expiry had been paced at 4 µs an entry, to leave most of the core to requests. It is now 1 µs, for about the same share.

## Keeping it from the collector

The table has no pointers to follow, but each chunk was an allocation, and the collector allowed as much garbage again as the table's
size. Chunks are now cut from allocations of 256 KiB, and the allowance follows the rate of garbage (`busy-core.md`).

Memory from `mmap` would do both at once. It needs `unsafe`, an allocator passed into the pure core, and a way to free a book, and its
one further gain would be huge pages. I timed those first. On this guest the first touch of a huge page took 8 to 10 ms, against 2 µs
for a small one, so each would have stalled admits past the target.

## Pages that all split together

Keys are hashes, so every page of the index reached three quarters full within a few percent of the same total. The time spent in turns
peaked just before each doubling, where probes are longest and every page splits. Pages now split at nine loads from a half to three
quarters. `BenchmarkGrowth`, four alternating runs, in ns for an id:

| Limit | Mean | The slowest 50,000 |
| --- | --- | --- |
| One | 198-289 | 510-727 |
| Nine | 191-274 | 230-347 |

It costs about 3 bytes an entry. End to end, the gain was smaller than the noise.
