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
`book` takes 127 to 132 bytes for a live UUID and 38 for a tombstone (`BenchmarkTurnover`).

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
