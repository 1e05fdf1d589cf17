# A request without garbage

**Problem.** The slowest 1% of a hot edge's answers lay near collections, and deciding took twice as long as at cadb773. This entry is about the path from a request's
bytes to its record, and from the commit to the answer's bytes. [Floods](floods.md) has the tenants' side. Figures are from `benchmarks/edge` with the log in memory.
Profiles are from a shared guest at a load of 50 to 130, which has no hardware counters, and on which one build's `cost` varied from 10.6 to 13.7 µs.

## Where the time went

These are shares of the core under `edge -live 200000 cost`, which sends batches of 128 reserves and 128 releases, by `perf`.

| | 205f613a | After |
| --- | --- | --- |
| Decoding | 4.9% | 2.8% |
| Converting and checking, and giving the messages back | 5.9% | 3.7% |
| Deciding, with its record and event | 39% | 40% |
| The rest: answers, the log, copies, events and the kernel | 50% | 54% |

**The floor.** A reserve and its release must miss the cache twice in the index, which `Warm` overlaps into about 0.25 µs here. They must hash two ids, touch four links twice and
write their records, which I estimate at 0.5 µs. Deciding takes about 4 µs here, so it is at five times its floor. The floor of garbage is none.

## Garbage

Over four fifths of the objects on a stream were the decoder's: a string for each field, a `Duration`, and the wrapper of each `oneof`. The generator's pools keep none of those.

| Option | Outcome |
| --- | --- |
| One immutable string for each message, which its fields share | Not built. It is safe, but leaves 110 bytes of a pair's 180, and bytes are what start a collection. |
| vtprotobuf's `UnmarshalVTUnsafe` | Not built. It still allocates the wrappers and durations, and every string would lie in a reused buffer. |
| A hand-written decoder straight into `call.Request` | Not built. It went once already, since it has every rule a second time. |
| **A generated reader into an arena** | Kept. It is made from the schema, as the reader of JSON is, and both use the arena. It declines all that is not plain, and the library then reads the message, so errors are unchanged. |

Only ids and owners lie in memory that is overwritten. Other strings are names, which recur, so the arena keeps the last 256 as ordinary strings. Whoever keeps a path or a tenant is therefore safe.
`internal/serve/server/reuse.go` says who owns what. The texts are zeroed as soon as they are given back, in production too, and the simulator's door does the same to every request.

One trap was that a batch can be answered, sent and recycled while `Submit` still reads its request. So each call is let go twice. Another is that a small batch
which waits must not hold a large one's buffers, so batches are pooled by size.

| Allocations, by the tests in `garbage_test.go` | Before | After |
| --- | --- | --- |
| A batch of one reserve and its release, on a stream | 16 | 0 |
| One of 500 such pairs | 4,540 | 0 |
| A unary gRPC call | 19 | 1 |
| JSON over HTTP/2 | 18 | 1 |
| JSON over HTTP/1.1 | 20 | 1 |

What remains on HTTP/2 is the framer's 48 bytes for each `HEADERS` frame, and on HTTP/1 it is 24 bytes in fasthttp. A request with options, a `Get` or a `Modify`, a renewal that shows an owner
which it did not name, and a rejection still allocate. A rejection makes about a kilobyte, of which the record of it keeps a third.

## What it gained

These are three runs by turns on a guest of its own, with four experiments at once. Each cell lists p99 in ms. The candidate also had the log's reuse of its debts.
The host withheld the CPUs for 24, 13 and 9 s of the first build's runs, and for 27, 42 and 1 s of the second's.

| | 205f613a | f07f8239 | MiB before | After |
| --- | --- | --- | --- | --- |
| Stream, 25,000 a second | 5.7; 5.4; 6.1 | 6.5; 14; 4.5 | 160 to 165 | 106 |
| Stream, 62,500 | 99; 12; 14 | 9.0; 48; 8.5 | 200 to 206 | 155 to 169 |
| Unary gRPC, 10,000 | 5.0; 4.3; 3.7 | 3.3; 4.1; 2.5 | 155 to 159 | 100 to 102 |
| Unary gRPC, 20,000 | 32; 6.5; 13 | 15; 159; 6.3 | 167 to 170 | 103 to 106 |
| JSON, 3,000 | 9.6; 3.0; 3.6 | 3.4; 3.5; 2.9 | 106 to 117 | 97 to 100 |
| JSON, 6,000 | 145; 8.9; 12 | 8.6; 31; 8.6 | 159 to 163 | 98 to 109 |
| `cost`, µs | 11.6; 9.9; 10.2 | 10.1; 11.0; 8.8 | | |

The gain in memory is clear. That in p99 and in time is within this noise.

## Deciding was not halved

I expected a few functions to have grown. The profile is flat instead: below `Submit`, only `Warm` (7%) and `locate` (5%) have over 2% of the time, and a hundred functions share the next 75%.
Weighing and charging the links take about an eighth, the record and the event a twelfth, and the sums of use a tenth.

| Tried | Outcome |
| --- | --- |
| Warming the index's next line too, since half of `Warm`'s samples were in probes that ran into it | `Warm` and `locate` took 4.7 and 4.8% of the core against 5.1 and 4.8. Dropped. |
| A build with a profile (`-pgo`), three runs of `cost` by turns | 8.3, 7.4 and 9.5 µs against 9.0, 8.4 and 9.6. Not shipped: a cold build takes three more minutes of a core, and the profile goes stale. |
| Reading the edge's mode and the disk's state once for each step | Not built. It is 3% of deciding, and a request can change what the next one must see. |
| A second path for a plain reserve | Not built. It is the only way to a half that I can see, and it would decide beside the first. |

## Unary calls

At 12,000 reserves a second the API takes 39% of the edge's time: 9 in system calls, 7 in headers, 7 in decoding and checking, 9 in answers, and the rest in frames and locks.
The search of the header table for the same three fields of every answer is now remembered. An answer fell from 9.3% of the edge's time to 7.9% with that and the pools, and I did not time them apart.

## An atomic batch

A trial made three closures and two copies of the text for each part, and each batch had new lists for its parts and their answers. They now lie in lists that are used again.

| `BenchmarkAtomic/1000`, three runs by turns | µs for a pair | Allocations for 1,000 pairs, with the simulator's |
| --- | --- | --- |
| 0.9.0 | 6.4; 6.9; 6.5 | 10,150 |
| Before | 7.2; 7.5; 9.1 | 18,130 |
| After | 5.9; 6.2; 6.5 | 4,120 |
