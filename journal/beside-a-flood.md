# A quiet tenant beside a flood, and the doors' other misses

[On a quiet machine](doors-on-a-quiet-machine.md) four aims were missed, and none had been profiled. This work narrowed two of the misses and closed none for certain. The patches that lost are in `experiments/doors`.

*Quiet* runs alternate with f3e7481d on a 32-core AMD EPYC virtual machine that ran nothing else. The new build had other work on the edge too, so only the rows that turn one change off isolate it.
*Busy* runs are from such a machine at a load of 20 to 220. A cell lists its runs in order.

## A flood

`bin/edge -binary $PWD/bin/headroom -core 3 -window 4s -only calls,streams,watchers tenants`

**The floor.** A flood that writes nearly always has a sync under way, so a quiet call waits for the rest of that and then for its own.
A bare sync's p99 beside the floods is 1 to 4 ms, against 0.6 with none. That leaves little of the 5 ms.

**Where answers wait.** I took Go's execution trace of the edge for 3 s (busy), and listed what ran in each long gap between two looks at the network.

| Flood | Marking, ms a collection | Its longest bursts | Sweeping, ms a collection |
| --- | --- | --- | --- |
| 300 watchers | About 35, twice a second | 7 | 2 to 3 |
| 300 streams | 15 | 2.5 | 5 |
| 5,000 connections | 70 to 110 | Not listed | 16 |

With one processor, Go's marker starts below 25% of the time since marking began and stops above 30%. So each burst is 7% of that time, and a long collection ends in long bursts.
Apart from collections, a round of a flood's stints takes 0.25 to 0.75 ms, and a quiet call meets one at each of its steps.

| Change | What it gained by itself | Kept |
| --- | --- | --- |
| A watcher that is behind takes one of eight places until its page is encoded. All 300 had held a page. | Marking fell from about 35 to 6 ms a collection, in one trace of each. | Yes |
| A party with a lasting backlog stands aside while another's decision is under way, for at most half of the time. | 0.4 ms at p50, and a round on a new connection went from 22 to 15 ms. Nothing clear at p99. The flood loses 6% to 35% of its calls. | Yes |
| While Go sweeps, an overdue look is forced by stopping the world. | Nothing. | No |

[Standing aside was turned down before](fair-api.md#time), since it would hold a busy tenant to a fifth of the core. It now keeps half, and bursts of under 5 ms are left alone.
A tenant that needs over half of the core can still fall behind for good beside one that always has a call under way.

| Quiet runs, ms | p50 | p99 |
| --- | --- | --- |
| 4,000 calls: f3e7481d | 2.29; 2.13; 2.14 | **7.23; 6.11; 5.92** |
| With the two kept changes | 1.85; 1.70; 1.70 | **5.54; 5.25; 5.44** |
| With forced looks too | 1.86; 1.70; 1.78 | **6.14**; 4.86; **5.47** |
| With those, and no standing aside | 2.25; 2.11; 2.14 | **6.08; 5.73; 5.38** |
| 300 watchers: f3e7481d | 1.43; 1.23; 1.27 | **6.33; 5.79; 6.56** |
| With the two kept changes | 1.24; 1.08; 1.16 | **5.79; 5.70; 5.44** |
| With forced looks too | 1.33; 1.22; 1.14 | **5.89; 6.01; 5.38** |
| 300 streams: f3e7481d | 2.22; 1.67; 1.60 | **8.70; 5.02; 5.41** |
| With all three changes | 1.74; 1.42; 1.70 | **5.63**; 4.19; 4.51 |

**The aim is still missed.** An earlier set of runs, in each of which the virtual CPUs waited 49 to 127 s for their host, missed every time:

| p99, ms | f3e7481d | With all three changes |
| --- | --- | --- |
| 4,000 calls | 11.1; 9.8; 6.8 | 7.8; 10.4; 5.8 |
| 5,000 connections | 11.8; 15.0; 12.8 | 12.7; 12.7; 9.5 |
| 300 streams | 23.8; 14.8; 16.3 | 12.8; 20.5; 11.1 |
| 300 watchers | 10.4; 9.3; 8.0 | 6.8; 5.8; 6.4 |

The other seven floods were not timed again on a quiet machine.

I had expected the collector to be all of the watchers' tail, and it was about half a millisecond. Beside them a bare sync *in another process* has a p99 of 3 to 4 ms, and I did not find why.
I guessed that the flooder keeps a kernel thread from its core, but running it under `SCHED_IDLE` did not help (busy: 6.8, 6.3 and 5.3 against 5.3, 5.7 and 5.8).
Marking 4,096 connections is untouched.

## The gateway

`bin/gateway -binary bin/headroom -seconds 1 -phases grpc:2000,grpc:50000,gate:2000`, without TLS.

Four cores give 40 µs a call, and [a relay of bytes](gateway.md#the-floor) takes 12. The saturated profile is flat. A tenth of it turned an answer's fields into a header map and back, so they are now passed on as they are.

| Quiet runs | f3e7481d | Now | Skipping looks while a processor is idle (not kept) |
| --- | --- | --- | --- |
| Carried, of 50,000 | **41,338**; 50,151; 50,124 | 50,172; 50,229; 50,238 | 50,170; 50,205; 50,223 |
| µs a call | 42.2; 36.4; 36.3 | 35.0; 34.9; 35.0 | 34.8; 35.5; 35.3 |
| Added at p50, ms | 42; 8.2; 3.6 | 1.6; 1.1; 0.9 | 2.3; 1.4; 1.2 |
| Added at p99 | **58; 18; 8.6** | **3.1; 2.4; 1.5** | **6.1; 3.1; 1.5** |
| At 2,000 a second: added at p99 | 0.48; 0.47; 0.35 | Not run | 0.33; 0.50; 0.31 |
| Its µs a call | 185; 169; 175 | Not run | 175; 172; 159 |

I had guessed that callers' turns held four threads up, and they do not. The gateway still takes 3.5 cores, and each run lasted a second. On the disturbed host it carried only 24,000 to 32,000, and f3e7481d 17,000 to 33,000.

f3e7481d could not follow a pair's leader. For an edge without a standby that costs a few tests for nil, and these runs show no cost. A call to a pair also copies its body, and was not timed.

**The gate** reads a viewer's whole series of ids at once, unless it has 32 or more. So a new viewer costs two calls, and a playing one a few more reads in its one call.
On the disturbed host it added 1.25, 1.17 and 1.03 ms at p50, against 2.28, 2.33 and 1.59. At p99 it added -3.3, **2.5 and 2.1**, against 6.5, 4.9 and 2.7.
A call takes 0.6 ms at the median even straight to its edge, so 0.5 ms is out of reach with two. One call would need a Reserve that is conditional on other ids. Reserving first and undoing it would bill a viewer twice.

## The Go client

`benchmarks/commands -callers 16,256 calls` with three threads (busy). The floor is callers who each await their result on one `Stream`.

| µs a pair | Plain calls | With a generated clone (not kept) | The floor | A `Stream` that never waits |
| --- | --- | --- | --- | --- |
| 16 callers | 73; 72; 83 | 74; 75; 74 | 34 to 43 | 5.6 to 7.2 |
| 256 callers | 23.7; 21.9; 23.9 | 20.9; 22.9; 22.7 | 19.4 to 21.0 | 6.5 to 7.1 |

The floor is 6 times a stream at 16 callers, so the aim of 3 is out of reach there. Plain calls take **12**; only [a hidden stream](shared-calls.md#what-lost) would close that gap.
At 256 they take **3.3 to 3.6**, and the floor 2.7 to 3.0. Cloning the request is 7% of the profile, and a thousand generated lines gained less than the noise.

## The export

`bin/export -edges 8 -targets nats -duration 3s`, and `-targets webhook -duration 1s` (busy). The rates are of a backlog.

**JetStream.** nats-server 2.9.10 stores each message in the goroutine that reads its connection, which took 0.9 of a core at about 100,000 a second. So I tried more connections, in one run each.
One took 98,000 a second, and two and four 78,000, while the server's CPU rose from 20 to 25 µs an event. I infer that they contend for the stream's lock. Several streams were not tried, since they change what consumers see.

**Single webhooks.** An edge's events go in order, so the rate is at most the edges, or 32, over a request's time. For 16 edges the peak needs 160 µs a request, and a webhook 1 ms away allows any fleet 32,000 a second.

| Client | Events a second | CPU, µs an event |
| --- | --- | --- |
| net/http (kept) | 19,400; 29,600 | 109; 119 |
| With an edge's pacing of the collector | 26,400; 29,200; 30,500 | 118; 122; 119 |
| With that and fasthttp, in a sketch that ignores the status | 49,400; 41,700 | 59; 63 |

fasthttp reaches half of the peak, and has no HTTP/2 and no cancelling. `--batch` carries fourteen times the peak.
