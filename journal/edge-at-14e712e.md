# One edge on one core, at the release 14e712e

This was that release's page of figures. `plumbing.md` has what changed afterwards. The benchmark's `-from`, `-step` and `-to` have since become `-rates`.

An edge held 140,000 reserves a second on the batch stream for 75 s, each later released, with p99 within 5 ms in two runs of three. That is 11 to 14
times the rate of a Valkey broker beside it. The other run had 161 ms, and on a busier machine 120,000 a second missed in all three. Unary gRPC took 15,000 to 30,000 a second, and JSON 4,000 to 6,000.
With 1.5 million live, Get, Extend, Modify, List, compaction and a mass expiry each left the p99 of admits within 4.7 ms, though single seconds were worse.

## Method

| | |
| --- | --- |
| Machine | KVM guests with 32 AMD EPYC vCPUs, on shared hosts. Linux 6.18, ext4 on one virtio disk, Go 1.26. An *idle* one ran nothing else. On a *busy* one other jobs had up to ten other cores and the same disk, and the host took up to 8% of the edge's core. |
| Cluster | Five processes on loopback. The measured edge is pinned to one core. It ships its log to two backups over TLS, and all five sync to the same disk. The API has no TLS. |
| Load | Open loop, timed from when a call was due. Poisson arrivals, Zipf over 16 paths of 4 links, 2 to 25 Mbps, 36-byte ids, each released after 0.1 to 1.5 s. Links are ample, so every request is a synced admit and quota need not move. |
| Checks | Every id of the trace is read back, and the record is judged. A reserve that is not admitted counts as endlessly late. |
| Versions | Commits from fd354be to 6472b1d. Three runs each, alternating with the baseline, 666b45e, wherever a figure is given for it. All three are given, or their range. |

```sh
go build -o /tmp/headroom ./cmd/headroom
go build -o /tmp/edge ./benchmarks/edge
edge="/tmp/edge -binary /tmp/headroom -core 3"
$edge -clients 4 -live 200000 -from 120000 -step 20000 -to 200000 top
$edge -clients 4 -live 200000 -from 140000 -to 140000 -window 75s top
$edge -clients 4 -live 200000 -transport grpc -from 15000 -step 5000 -to 35000 top
$edge -clients 4 -live 200000 -transport json -from 2000 -step 1000 -to 9000 top
$edge -clients 1 -window 2s calls
$edge -clients 1 -window 2s -live 1500000 -skip compact calls
$edge -clients 1 -live 1500000 -skip alone,Get,Extend,Modify,List calls   # compaction and expiry
$edge -clients 1 -live 1500000 restart   # also without -live
$edge -clients 1 overload
$edge -clients 1 -flood grpc -flooders 4 -flood-rate 130000 overload
$edge -clients 1 -flood json -flooders 2 -flood-rate 16000 overload
$edge -clients 1 -window 65s footprint
$edge -clients 1 -transport grpc -from 3500 -to 3500 -window 80s top
```

## Top rates

Reserves a second with p99 within 5 ms, over 200,000 standing reservations. The rate rises in steps of 3 s, and the figure is the highest
step that passed before three misses in a row. "Under" means that the lowest step tried did not pass.

| Way in | Machine | Headroom | Baseline | Valkey | Target |
| --- | --- | --- | --- | --- | --- |
| Batch stream, 4 connections | Busy | under 120,000; 180,000; 140,000 | 10,000; under 10,000; 10,000 | under 7,500 twice; 10,000, on 8 pipelined connections | 8 times Valkey: met in two |
| Unary gRPC, 4 connections | Idle | 15,000; 30,000; 25,000 | 2,500; 5,000; 5,000, the highest tried | 10,000; 5,000; 7,500, on 400 connections | Twice Valkey: met in two |
| The same | Busy | 20,000; 15,000; 20,000 | | under 5,000 twice; 7,500 once | |
| JSON, up to 1,024 connections | Idle | 4,000; 6,000; 5,000 | 1,000; 2,000; 2,000, the highest tried | | None |
| The same | Busy | under 4,000 | | | |

| The stream, for 75 s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Idle machine, 140,000 a second: p50 / p99, ms | 1.8 / **161** | 1.9 / 4.6 | 1.9 / 4.5 |
| The worst second's p99 | 201 | 16 | 27 |
| Memory, MiB, with 8.4 million dead ids | 533 | 532 | 531 |
| Pipelined Valkey's top rate just before | under 10,000 | 12,500 | 10,000 |
| Busy machine, 120,000 a second: p50 / p99, ms | 1.8 / **21** | 1.5 / **11** | 1.4 / **6.0** |

Valkey 9.1 runs a Lua function on the same core and syncs every write. Its arrivals are evenly spaced, and it has no replica and never
compacts its log. Its best on any day is 17,500 pipelined, and 140,000 is 8 times that.

- At these rates the core is over 90% busy, so a slow disk or host leaves a backlog that is slow to clear. At 180,000 and 200,000 a second the stream refused under 0.1%, and its p99 was at most 189 ms.
- The first run on a fresh guest has always been far the worst. The likely cause is that its host supplies memory only when it is first touched, and an edge whose log
  grows at this rate touches about 25 MB a second. See `busy-core.md`.
- JSON saturates near 8,000 to 9,000 reserves a second. A call then costs about 50 µs, 40% of it in its reads and its write.

## Other work beside admits

The p99 of admits, in ms, at 2,500 reserves a second. Garbage collections fall where they fall, and are included. A star marks a busy machine.

| Beside them | 15,000 live | Baseline | 1.5 million live | Baseline |
| --- | --- | --- | --- | --- |
| Nothing | 1.3-1.5 | 1.6-2.1 | 1.2-1.5 | 1.7-1.9 |
| 2,000 unary Gets a second | 1.5-1.7 | 2.0-2.3 | 1.5-1.7 | 2.0-2.1 |
| 2,000 Extends a second | 1.6-1.8 | 3.4-4.8 | 1.3-2.3 | 2.2-11 |
| 2,000 Modifies a second | 1.8-2.3 | 2.0-3.1 | 1.4-1.9 | 2.4-4.3 |
| Listing without pause | 3.3-3.6 | 5.1-6.1 | 2.4-2.9 | 6.4-10 |
| 50,000 Extends a second, which force a compaction | 2.2-2.6 | 7.2-25 | 2.6-4.7* | 59-84* |
| All of them expiring at once | 1.4-1.7 | 3.7-5.6 | 3.0-3.6* | 3,785-5,341* |
| The 6 s after a restart, from 0.1 s on | 3.3* | 4.8-6.0* | 2.0; 2.5; **10** | 1.8; 2.0; 5.4 |

Single seconds are worse. At 15,000 none passed 3.9, but for up to 9.2* after a restart. At 1.5 million the worst second's p99 was:

| During | Three runs |
| --- | --- |
| Listing | 2.8; 4.5; 5.9 |
| The minute of Extends* | 5.2; 8.0; 34 |
| The mass expiry* | 4.8; 5.0; 5.2 |
| The 6 s after a restart | 2.5; 3.2; 28, for a cause that is not known |

| The work itself | 15,000 live | 1.5 million live | Baseline, 1.5 million |
| --- | --- | --- | --- |
| Get, p50 / p99 | 0.6-0.7 / 1.5-1.6 ms | 0.6 / 1.5-1.6 ms | 0.8-0.9 / 2.0-2.1 ms |
| Extend | 1.0 / 1.7-1.9 ms | 0.8-1.0 / 1.4-2.5 ms | 1.3-1.6 / 2.5-12 ms |
| Modify | 1.0-1.2 / 1.8-2.5 ms | 0.8-0.9 / 1.5-1.9 ms | 1.4-1.5 / 2.6-4.6 ms |
| A page of 1,000, from when it was asked for | 1.4-1.7 / 3.2-3.5 ms | 1.3-1.4 / 2.5-2.8 ms | 1.6-2.1 / 3.4-7.2 ms |
| The whole list | 0.02-0.04 s | 2.2-2.3 s | 2.6-3.9 s |
| From a mass expiry until all its capacity is free | 0.09 s | 1.5 s* | 4.1-5.6 s* |
| From starting after `kill -9` to the first admit, files cached: a fresh log | 68-87 ms* | 0.63-0.76 s | 0.78-1.1 s |
| The same, with the log near its longest | 68-85 ms* | 1.2-1.3 s, in 386 MiB | 1.4-3.6 s, in 493-973 MiB |

A busy edge's log grows to four or five times its live data. These logs were written in large batches. One of as many bytes in small frames has not been timed.

## Overload

Each flood lasts 3 s, beside another client that sends 2,500 reserves a second, on a busy machine. Times are in ms, from when a call was due. A flood's first
100 ms are queued by design.

| Flood | Admitted a second | Refusals: p50 / p99 | The other client: p99 of admits / releases | Its reserves refused | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| 8 streams, 800,000 a second | 243,000-402,000 | 6.0-6.9 / 49-81 | 4.0-5.5 / 4.5-5.9 | None | 115-147 |
| The same, on the baseline | 124,000-253,000 | 1,057-1,876 / 1,810-2,507 | Over 1% refused / 162-315 | 286-1,667 | 168-234 |
| Unary gRPC, 130,000 a second | 41,000-99,000 | 23-84 / 65-237 | 6.2-9.2 / 6.9-9.6 | None | 76-84 |
| JSON, 16,000 a second | 8,200-9,600, in 90-130 at p50 | 93-153 / 131-215 | 14-18 / 15-17 | None | 64-66 |
| JSON, 24,000 a second | 7,900-11,500 | 215-582 / 303-1,106 | 12-20 / 13-20 | None | 63-66 |

Up to four streams are slowed by flow control and not refused. At most every other JSON call is refused, and a refusal costs over half of what a call
does. So an edge answers about 15,000 to 22,000 JSON calls a second, and past that they wait in their senders. A second after each flood, the p99 of admits was 1.2 to 2.7 ms, and once 7.0.

## Memory and CPU

| Load | Memory | CPU | p99 |
| --- | --- | --- | --- |
| Idle, 15,000 live | | 0.33-0.37% of a core (target: 2%) | |
| An average edge: 125 reserves a second, 15,000 live, for 65 s | 37 MiB at most (target: 64) | 11-12% | 2.3-2.4 ms |
| A stadium edge: 3,500 unary reserves a second, 15,000 live, for 80 s | 56 MiB at the end | 53-54% | 2.4 ms |
| 2,500 a second, 1.5 million live | 235-295 MiB (baseline: 360-390) | 44-49% | 1.2-1.5 ms |

The first three rows are from a machine with most of its other cores in use, and were not run on the baseline. The average and stadium edges ran at the same time, on one disk.

A live reservation takes about 115 bytes and a dead id about 40. On top of that an edge keeps 6 to 16 MiB of garbage, or an eighth of its
heap if that is more. One that makes garbage quickly for three seconds keeps up to 160 MiB, to collect less often: at the top rates,
or while listing without pause, which took 361 MiB at 1.5 million. `GOGC`, if set, replaces these rules.
CPU at low rates goes mostly to waking up and syncing, so it grows far more slowly than the rate.
