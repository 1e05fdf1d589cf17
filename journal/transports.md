# Stream, unary and JSON on one core, and shedding load

This follows `one-port.md`. What it says of JSON was overtaken by `json.md`, and `grpc-review.md` has later fixes to the gRPC server.
Figures are from `benchmarks/edge` on a quiet 32-vCPU guest, as ranges over three runs, unless
marked *shared*: those come from a machine that others were using. Times are in ms.

## Unary gRPC

**Problem.** The target is 15,000 reserves a second, each later released, within 5 ms at p99. The release met it in one run of three.
In a profile of an edge that had fallen behind (*shared*), about three quarters of the time was grpc-go's: a goroutine for each call and the growth
of its stack, contexts, a header map, channels. It is also unstable, since a backlog of goroutines misses the cache and makes each call dearer.

grpc-go already had fixed windows, 128 stream workers, a tap handle and the generated codec. Its source showed no option that removes a
call's goroutine or contexts. `busy-core.md` had judged a server of our own not worth its risks. What changed that was overload: a tap
refuses a call only after its stream, header map and context are made, so refusing could never be much cheaper than serving.

| Server CPU in µs a reserve, `experiments/oneport` (*shared*) | Unary | Stream, batches of 32 |
| --- | --- | --- |
| grpc-go, a bare handler | 27-29 | 1.6-2.1 |
| The same with 256 stream workers | 27-31 | 1.8-2.8 |
| Connect's gRPC (one run) | 120 | 3.4 |
| **`server/rpc`**, with all checks and metrics | 6.3-8.8 | 1.0-1.3 |

| p99 of a real edge at reserves a second | 12,500 | 15,000 | 20,000 | 22,500 | 30,000 |
| --- | --- | --- | --- | --- | --- |
| The release | 5.4-6.2 | 3.8-5.8 | | | |
| grpc-go with 1,024 workers, and the rest of today's edge | 20-53 | 23-114 | 15, 20, collapsed | | |
| `server/rpc`, first version | | | 3.6-4.1 | | 4.6, 5.0, generator collapsed |
| `server/rpc` (kept) | | 3.3-3.6 | | 4.0-6.1 | 5.4, 7.6, 36 |

More workers were the obvious cure, and made the tail worse. I infer that the collector has more stacks to scan; the collector's allowance
had also changed. The kept server's third run met a spell in which the host withheld the CPUs. From about 37,000 the load generator
collapses with the edge partly idle, so the edge's own limit was not found.

`server/rpc` takes frames and HPACK from `x/net/http2`, and owns the calls and the flow control. Unary methods run on the connection's
reader, and whoever brings the answer encodes it. The framer's own list of headers was then most of a call's garbage, so it decodes only five.

**The risks were real.** Besides its tests and fuzzing, it was run against grpcurl and the Python and Node libraries, and reviewed by another model.

- Node showed `%3B` for a semicolon in an error, because I escaped more than gRPC demands.
- One stream past the limit blocked a connection's reader, where it should have been refused.
- A client with gzip on worked until its first large message. It is now refused at once, as before.
- With large windows, 3 of 16 Node connections hung for good: each side had stopped reading until its own writes went out. Responses now wait in their
  calls, and only a pile of control frames stops the reader.

It leaves out compression, response metadata and deadlines on the server. An edge used none of the first two, and clients cancel at their own deadlines.

## A lone request

I expected pings, window updates or spare system calls. A trace at 250 a second showed one read, one read that finds nothing, and one write.
The largest costs were the sync, and Go's monitor thread, which every ordinary system call wakes. The API now uses the raw calls of `internal/socket`.

| 250 reserves a second, no TLS, the rest of the edge the same | p50 | p99 | % of a core |
| --- | --- | --- | --- |
| Stream on grpc-go | 0.69-0.77 | 1.3-1.4 | 14.0-14.5 |
| Stream on `server/rpc` | 0.64-0.69 | 1.1-1.3 | 11.8-12.9 |
| Unary on grpc-go with 1,024 workers | 0.80-1.01 | 1.3-2.3 | 15.2-18.0 |
| Unary on `server/rpc` | 0.77-0.78 | 1.3 | 12.6-13.0 |

The rows for `server/rpc` are two runs: the third, in that spell, had a p99 of 15. The gain is small. The benchmark's API has no TLS, so that was not measured.

## Batching

The Go client sends whatever it has as soon as it can, so with cores to spare its batches can be very small, and each paid for a turn
of the node and two hand-offs. The edge now takes up to 8 KiB of batches that have already arrived as one, and never waits for more. Answers are
encoded as they come: pooled answers and messages had grown to 16 MB that every collection scanned. Decoding and encoding are now about 9% of the
core at 100,000 a second (*shared*). I did not point ids into a reused buffer: it would save 56 bytes a reserve, and one kept reference would corrupt an id.
That has since been done: see `busy-core.md`.
That has since been done: see `busy-core.md`.

## JSON

A call costs 68-86 µs (*shared*), and the profile is flat: the kernel 40%, then net/http, Connect and protojson. Going around the last two might
save a fifth, and would mean writing the protocol twice, so it was not built. JSON is no faster than before. At 3,000 reserves a second its p99 was 4.1-8.3 beside
grpc-go and 4.8, 39 and (in that spell) 188 beside the new server, and at 4,500 it was 75 or more with both. I did not find the cause of those stalls.

## Shedding

**Problem.** The only limit was on work in flight, which sees a slow disk. When the core is the limit, the excess waits unread in sockets.
And Go looks at the network only when nothing can run, so a flooder kept everyone else unheard.

**Turns.** A connection that has read 8 KiB without waiting goes to the back of a queue, which moves one place at each look at the network.
JSON calls queue likewise, 16 to a look, and releases skip that queue.

**Whom to refuse.** A connection reads ahead, so its backlog is known, and only one that has kept too long a backlog is refused.
The first rule was 128 KiB, shared, for 50 ms. It was wrong four times:

1. At 120,000-140,000 a second it refused up to 66,000 reserves after pauses of under 30 ms, which the release had queued. Refusing now starts at
   up to four times the backlog, after 100 ms, and only then holds it short.
2. It refused two bulk loads (41,000 of 100,000) and two slow readers on an idle edge, where the API promises flow control. The edge cannot tell a bulk
   load from an overload, as both are always behind. So up to four streams are slowed, as in the release, and a stream's own inbox does not count.
3. A `Get` that shared a connection with a bulk load was blamed for its bytes, and then the load was refused too.
4. Counting the connections behind in periods of 100 ms never found five on a slow machine. A test on a crowded core showed it.

Beside each flood, another client sends 2,500 reserves a second on a stream. The flood's times count from when a reserve was due, for 3 s.
"New" is commit 4c241ec, before the last three corrections and the refund below.

| Flood | | The other client: p99 of releases; reserves refused | Refusals: p50; p99 | Flood admitted a second | MiB |
| --- | --- | --- | --- | --- | --- |
| 8 streams, 800,000/s | Release | 90-264; 61-64% | 117-913; 193-1,303 | 121,000-221,000 | 340-424 |
| | New | 5.4-7.0; none | 82-93; 148-299 | 86,000-103,000 | 74-77 |
| 4 streams, 500,000/s | Release | 67-76; 40-52% | 68-191; 144-295 | 257,000-311,000 | 342-391 |
| | New | 4.4-5.0; none | 15-24; 70-82 | 132,000-178,000 | 83-105 |
| 4 unary clients, 130,000/s | Release | 692-844; 34-62% | 1,311-1,491; 1,876-2,310 | 13,000-15,000 | 389-401 |
| | New | 7.6-9.9; none | 28-46; 80-129 | 51,000-73,000 | 228-251 |
| JSON, 512 connections, 16,000/s | Release | 66-117; none | None refused | 9,500-13,400 | 218-276 |
| | New | 8.0-8.8; none | None refused | 9,200-11,100 | 195-219 |

**Refusing was still too dear.** The first row admits less than the release did. Refusing 8 KiB takes less time than the turn's own system calls, so
bytes that are refused unread now extend the turn. With 800,000 a second (*shared*):

| Longest turn | Flood admitted a second | Refusals: p50 | The other client's admits: p50; p99 |
| --- | --- | --- | --- |
| 8 KiB | 107,000-246,000 | 11-70 | 1.4-1.5; 4.8-5.3 |
| **24 KiB** (kept) | 206,000-330,000 | 7.3-7.9 | 2.0-2.2; 4.9-7.5 |
| 64 KiB, six runs | 231,000-387,000 | 7.9-13 | 2.1-2.9; 5.9-19 |

In one of those runs the other client lost seven reserves, probably to a burst of its own, so every connection now gets its 100 ms before a first refusal.

**What remains.** Three streams at 500,000 a second are not refused, and wait 208 ms at p50 in their senders (*shared*, one run). JSON is never refused for
want of CPU: by the profile a refusal would cost two thirds of a call, and callers that retried at once would crowd out the rest. Thousands of connections that
are each less than 16 KiB behind are not refused either. A flood's first 100 ms are queued by design, and they set its p99.

## Did JSON get slower?

The final runs gave JSON 2,000 reserves a second or less, where the first release had done 3,000 to 4,000 on another day. I tried two suspects at 3,000 a second,
in two alternating rounds of 6 s on a busy machine.

| Variant | p99, ms | % of the core |
| --- | --- | --- |
| The first release | 3.8, 15.9 | 77, 82 |
| Today's | 8.8, 7.9 | 80, 81 |
| JSON calls take no turns | 5.8, 4.6 | 79, 81 |
| Polling during sweeps put back | 8.8, 14.9 | 83, 82 |

The cost of a call has not changed, and the release's own spread covers every variant. Turns may cost about 3 ms at this rate. They stay, since they are
what lets a release pass a flood of JSON. The question is open.
