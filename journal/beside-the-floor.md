# One core, beside its floor

`what-the-rebuild-costs.md` found a saturated edge a quarter dearer than 36f29d99, and tenants came after that. This entry measures each interface against a floor, and wins some of it back.
**JSON is now a quarter cheaper than in that release. The stream is still a fifth dearer, unary gRPC a twelfth, and every aim is missed.**

## Method

`benchmarks/cpufloor` is one thread that speaks the four protocols under TLS, checks four counters, keeps a table and syncs in groups. It has no backups, events, expiry or validation.
`benchmarks/edge beside` gives it and any builds the same load at the same time, on one core. Each edge has TLS, a token, two backups and an untrusted disk. Paths are Zipf, sizes are 2 to 25 Mbps, and every answer is checked.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/{edge,cpufloor}
bin/edge -core 3 -binary OLD,bin/headroom -floor bin/cpufloor -transport stream,grpc,json2,json -rates 250 beside
```

*Quiet* is a 32-core AMD EPYC guest that ran nothing else, on a host with other tenants. *Busy* is an overloaded Xeon. Figures are quiet unless they say otherwise.
Servers that share a core also share its cache, so trust the ratios. With eight edges at once, the release's 7 µs became 9 to 13.

## Results

This is processor time for a Reserve and its Release, over the floor's, in three runs.

| | The floor, µs | 36f29d99 | Before | After | Aim |
| --- | --- | --- | --- | --- | --- |
| Saturated: stream | 1.3, 1.3, 1.5 | 5.3, 5.2, 5.7 | 7.7, 6.7, 7.2 | 6.6, 6.4, 6.7 | 3 |
| Unary gRPC | 7.7, 8.0, 7.9 | 3.7, 3.5, 3.5 | 4.1, 3.8, 3.9 | 3.9, 3.8, 3.8 | 3 |
| JSON, HTTP/2 | 17, 17, 18 | 3.4, 3.4, 3.4 | 3.9, 3.7, 3.7 | 2.6, 2.5, 2.6 | 1.5 |
| JSON, HTTP/1.1 | 37, 54, 38 | 4.0, 3.7, 3.7 | 3.9, 3.9, 4.0 | 2.8, 2.7, 2.9 | 2 |
| 250 a second: stream | 257, 261, 240 | 2.0, 2.0, 1.9 | 2.2, 2.0, 2.0 | 2.0, 2.0, 2.0 | 1.6 |
| Unary gRPC | 264, 270, 246 | 2.0, 2.0, 2.0 | 2.0, 2.1, 1.9 | 2.2, 2.0, 2.0 | 1.6 |
| JSON, HTTP/2 | 311, 275, 272 | 2.1, 2.2, 2.1 | 2.1, 2.2, 2.2 | 1.9, 1.9, 1.9 | 1.6 |
| JSON, HTTP/1.1 | 283, 259, 261 | 2.3, 2.3, 2.2 | 2.4, 2.3, 2.3 | 2.1, 2.1, 2.1 | 1.6 |

A flood of 300 streams (`-no-tenants -only streams tenants`) had once seemed 28% slower on the busy machine. By turns, the release answered 136, 161 and 143 thousand a second, and this code 140, 109 and 161. The host withheld cores during the 109.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| JSON code generated from the schema | 28 to 30% over HTTP/1.1 and 30 to 33% over HTTP/2, with the rows below, which gave unary gRPC 1 to 4%. protojson had been 22 and 24% of the profiles (busy). |
| No map of headers for a plain answer over HTTP/2 | Not timed alone. Responding had been 5% of that profile. |
| A request is filled in where the node reads it | Stream: 3, 4 and 4%. |
| One counter for an answer, and eight shown reservations for each visit to the pool | Stream: 2, 3 and 0%. |
| A size is first looked for where the route's last link had it | Stream: 1%, in one profile (busy). |
| An owner's or a tenant's sum on a link has a key of one word | The core under `owner_limit`: 14%. With both limits and groups: 11%. |
| A request's key is worked out once. A listed tenant's is a SHA-256. | The core, for a listed tenant: 6%. |
| A trial is sized for its parts, whose entries are fetched together | Batches of 1,000: 22%. |

The last three compare the best of three runs that differed by up to 90%, since five builds ran at once. Later runs by turns did not bear out the gain under `owner_limit` alone.

| `BenchmarkTenants`, `BenchmarkAtomic`: µs a pair | Before | After |
| --- | --- | --- |
| The default tenant | 2.7, 3.4, 2.9 | 2.9, 2.7, 2.9 |
| A listed one | 4.7, 4.0, 4.5 | 3.8, 3.6, 4.1 |
| `owner_limit` | 4.4, 4.0, 4.0 | 4.2, 4.2, 4.2 |
| Both limits, and groups | 8.2, 7.9, 9.3 | 7.1, 6.8, 7.3 |
| In atomic batches of 1,000 | 3.9, 4.0, 4.0 | 3.3, 3.3, 3.6 |
| The longest step of those, in ms, which has two batches | 7.6, 10.3, 8.4 | 7.1, 6.0, 7.1 |

The core behaves as it did: 25 chaos seeds have the same traces, once printed addresses are masked.

**JSON.** `json.md` declined a second encoder, because it would have to be kept in step. A generator does that. Its code takes only plain text, and leaves any message with an escape, a null, a sign or a mistake to protojson,
which so keeps all the rules and errors. Tests fill random messages from the schema, damage their text, and compare the two. An answer now never has the spaces that protojson puts after commas in some builds.

## What gained nothing

The profile blamed several copies of structs, each for about 100 ns. I took that at its word. I now think that those instructions were only waiting for earlier stores that had missed the cache, since the time did not go away. All four were undone.

| Change | The stream's cost, over that without it |
| --- | --- |
| Three copies of an answer on its way out, in place of seven | 0.99, 0.98, 1.03 |
| Keys as structs, which Go passes in registers | 1.01, 1.03, 1.00 |
| A compact list of a link's rates to search | 1.03, 0.98, 1.00 |
| The edge's mode set in place | 0.97, 1.02, 0.97 |

## The roofline

This is one pair of profiles of the stream, taken at once (busy), in µs a pair. The new build also had those four changes.

| | 36f29d99 | New |
| --- | --- | --- |
| Deciding, with the policy and the table's cache misses | 3.6 | 3.5 |
| The API: decoding, answering, encoding and TLS | 3.2 | 3.1 |
| Allocating and collecting | 0.6 | 0.6 |
| Each link's list of sizes, for giving way | | **0.7** |
| Recording events, and making volumes | 0.3 | **1.0** |
| Writing to the disk and to peers | 1.5 | **2.0** |
| The rest | 1.2 | 1.4 |

So what is left of the rise is two features, and not the layout or the tenants. Without any of its decision, the edge would still be at over four times the floor.
An aim of 3 needs about half of every row: requests read in place with no messages between, and one copy of each event that serves as log, volume and backup. That changes formats.
The lists of sizes could be kept for each route and merged when asked for. But which sizes a full list leaves out depends on their order, so that would change who gives way.

A unary call's profile is as flat. Its largest parts that the floor lacks are garbage, at 10%, and the clocks, at 7%. Calls that arrive together could share one step of the node and one reading, for about 8%.
I did not build that: the connection would have to hand them over before each of its several waits, and a missed one is a hang.

At 250 a second the floor itself takes 250 µs, nearly all of it waking up and syncing. The edge's decision is 7% of its time there, and system calls are 42% (busy). `one-wake-up.md` has what was tried, and I found nothing new.

## The stalls of JSON over HTTP/1.1

Only this interface opens connections under load, so I traced the calls that make descriptors: `perf trace --duration 7 -e accept4,socket,openat`. In the edge, the slow ones returned 64, 128 or 256.
Linux doubles a process's table of descriptors at those sizes, and if the process has threads it first waits for an RCU grace period. An accept took 13 to 52 ms. Meanwhile the caller opened more connections, which brought on the next doubling.
The generator's dials stalled in the same way. Both now grow their tables when they start, and so does a gateway.

These are six runs each of `-clients 1 -transport json -rates 3000,5000 top`, under that tracing, which adds about a tenth of the core. Each build had its own generator.

| | 36f29d99 | After |
| --- | --- | --- |
| Runs with an accept of over 7 ms under load | 6 | 0 |
| p99 at 3,000 a second, ms | 42, 33, 3.7, 30, 34, 7.8 | 5.2, 3.4, 5.3, 5.8, 3.5, 4.1 |
| The longest | 165, 110, 7, 74, 141, 18 | 31, 7, 11, 24, 8, 10 |
| p99 at 5,000, when the release's table had mostly grown | 6.4, 17, 13, 7.2, 6.7, 19 | **21, 6.2, 17, 6.3, 15, 14** |
| The longest | 13, 26, 22, 13, 13, 48 | **72, 12, 133, 25, 48, 65** |

Untraced, the new code's p99 was 3.6, 2.9 and 2.3 at 3,000, and 13.9, 6.6 and 3.7 at 5,000. So the rate within 5 ms has not doubled.
**Long answers remain at 5,000**, where the core is over 80% busy, and in these runs they were longer than the release's. The 133 came while the host withheld cores. The others had no slow call among those traced, and I have not found their cause.
Nor have I found that of one stall of 50 ms at 250 a second, which the release and the new code had in the same three seconds.
