# The doors, tenants and recovery, timed on a quiet machine

The gateway, Rx, export and tenants had been timed only on an overloaded machine, whose own tails hid theirs.
These runs are from a 32-core AMD EPYC virtual machine (Linux 6.18, ext4) that ran nothing else, though its host is shared. Callers, nodes and targets all ran on it, over loopback.

Each command ran three times, with no run beforehand. A cell lists all three in order, and a miss is in bold. Most phases last only 2 to 15 s, so rare pauses may not show.

    CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/headroom ./benchmarks/{gateway,rx,export,edge,recovery}

## Gateway

At b1cc17c9. Aims: under 0.5 ms added at p99; 50,000 reserves a second on four cores.

`bin/gateway -binary bin/headroom -seconds 2 -phases grpc:2000,grpc:20000,grpc:50000,stream:2000,stream:50000,json:2000,gate:2000`; TLS on both hops with `-host 192.0.2.1` in a network namespace. 12 edges, logs in /dev/shm, gateway GOMAXPROCS=4 (not pinned), each reserve also released. "Added" is the p99 through it less the p99 direct.

| Way, reserves a second | Added at p99, ms, plain | With TLS | CPU, µs a call, plain | With TLS |
| --- | --- | --- | --- | --- |
| Unary gRPC, 2,000 | 0.38; 0.50; 0.42 | **0.63**; 0.50; 0.48 | 174; 175; 165 | 194; 175; 173 |
| Unary gRPC, 20,000 | 0.34; **0.89**; 0.33 | **0.53**; 0.19; **0.65** | 59; 61; 60 | 62; 62; 62 |
| Unary gRPC, 50,000 | **9.1; 18; 4.3** | **52; 15; 49** | 38; 36; 36 | 39; 37; 38 |
| Stream, 2,000 | 0.43; 0.28; 0.30 | 0.44; 0.35; 0.37 | 134; 126; 126 | 137; 136; 130 |
| Stream, 50,000 | **0.67; 0.70**; 0.39 | **0.82; 0.90; 0.62** | 19; 19; 18 | 20; 20; 20 |
| JSON over HTTP/1.1, 2,000 | 0.37; 0.50; 0.39 | 0.31; 0.36; -0.49 | 201; 197; 194 | 219; 206; 206 |
| The gate, 2,000 new viewers | **2.1; 2.3; 1.8** | **2.3; 1.8; 1.5** | 321; 299; 295 | 344; 315; 310 |

Of 50,000 unary reserves a second it carried **46,234**; 49,925; 50,050 in plain text and **46,924**; 50,046; **48,108** with TLS, on 3.6 to 3.7 cores. Every other row was carried whole; streams of 50,000 took 1.8 to 2.0 cores.

## Rx

At b1cc17c9. Aim: 5,000 calls a second. Met.

`bin/rx -binary $PWD/bin/headroom -for 15s calls`, and `-rate 10000 -for 5s`. One connection, 4 real edges, gateway GOMAXPROCS=4. Every call was admitted and released once in both directions.

| Calls a second | AAR p50, ms | p99 | Longest | Gateway's CPU, µs a call | Edges' | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 1.9; 1.9; 1.9 | 9.2; 8.4; 8.5 | 35; 32; 31 | 484; 493; 482 | 661; 668; 659 | 186; 180; 185 |
| 10,000 | 2.4; 2.3; 2.3 | 17; 16; 20 | 30; 30; 39 | 365; 374; 365 | 473; 473; 471 | 195; 194; 188 |

## Export

At b1cc17c9. Aim: keep up with 100,000 events a second. Met for lines and batches only.

`bin/export -binary bin/headroom -targets lines,batches,nats -duration 6s`, and `-targets webhook -duration 2s`. 16 edges. Debian's nats-server 2.9.10, one stream.

| Target | Behind at the end, s | CPU, µs an event | A backlog, thousands of events a second |
| --- | --- | --- | --- |
| Lines | 0.0; 0.0; 0.0 | 7.8; 7.4; 7.8 | 888; 1,031; 1,004 |
| A webhook, `--batch 1000` | 0.0; 0.0; 0.0 | 8.5; 8.1; 8.5 | 1,430; 1,553; 1,368 |
| JetStream | **3.0; 1.5; 1.5** | 13.7; 12.3; 12.2 | **90; 88; 90** |
| A webhook, one event a request | **6.0; 6.0; 6.0** | 176; 178; 179 | **28; 27; 27** |

On the backlog nats-server took 21.1, 21.4 and 20.9 µs an event.

## A quiet tenant beside a flood

At 5d6bacbd. Aim: 5 ms at p99. Missed.

`bin/edge -binary $PWD/bin/headroom -core 3 -window 4s tenants`. The edge has one core, and the quiet tenant sends 500 reserves a second. None of its calls failed. 19 of the 33 flooded runs were over 5 ms.

| Flood | p50, ms | p99 | A bare sync's p99 |
| --- | --- | --- | --- |
| None | 0.92; 0.96; 0.95 | 2.45; 2.10; 2.27 | 0.5; 0.7; 0.6 |
| 4,000 calls on 4 connections | 2.24; 2.16; 2.21 | **6.50; 5.47; 6.21** | 2.3; 2.0; 1.6 |
| 1,000 gRPC connections | 1.77; 1.77; 1.81 | 4.35; 4.42; 4.32 | 1.8; 1.6; 1.9 |
| 5,000 HTTP/1.1 connections | 1.77; 1.68; 1.81 | **8.16; 5.38; 6.05** | 1.6; 1.2; 1.2 |
| Batches of 1,000 | 1.42; 1.02; 1.19 | **5.44**; 4.83; 4.54 | 0.9; 1.3; 0.9 |
| The same in JSON | 1.57; 1.60; 1.65 | 4.64; **5.18; 5.38** | 1.4; 1.5; 1.0 |
| Atomic batches of 128 | 1.12; 1.14; 1.19 | 4.48; 4.99; **5.70** | 0.9; 0.9; 0.8 |
| 300 streams | 1.98; 1.77; 1.88 | **9.15; 5.15; 5.86** | 1.2; 1.8; 1.7 |
| 8,000 calls with a wait | 2.25; 2.21; 2.38 | **5.57; 5.34; 5.41** | 1.4; 1.4; 1.2 |
| 300 watchers | 1.25; 1.22; 1.41 | **5.86; 6.17; 6.37** | 3.7; 3.9; 3.9 |
| 500 readers of pages | 0.94; 1.07; 1.02 | 3.18; 3.58; 3.39 | 1.1; 0.9; 1.2 |
| 1,000 slow senders and readers | 0.94; 1.07; 0.87 | 2.13; 2.91; 2.27 | 0.7; 0.7; 0.7 |

Its round of calls on a new connection took 414, 385 and 383 ms at p50 beside the 5,000 connections, and 6 to 22 ms otherwise.

## A lagging reader after a lost disk

At 5d6bacbd. Aim: 5 ms at p99. Met.

`bin/edge -binary $PWD/bin/headroom -core 3 -rates 1355 -only backlog-restored stalls`

| Figure | Runs | Earlier, on another such machine |
| --- | --- | --- |
| Admits' p50, ms | 0.86; 1.01; 0.98 | |
| Their p99 | 3.7; 2.9; 2.9 | 5.1; 5.5 |
| The longest | 20; 14; 19 | 22 |
| Reading the hour's events, s | 51.8; 53.8; 53.0 | 54 |
| Serving after a crash, s | 3.7; 2.9; 2.9 | 2.7 to 3.5 |
| Serving after a lost disk, s | **14.1; 12.7; 13.3** | 9.6 to 11.5 |

The p99 is over the whole read. The seconds in which the volumes return were not timed apart, so the earlier 5.9 to 6.8 ms for those has no new figure.

## Export to nats-server 2.15.3

At 5d6bacbd.
The server was built with `go install`. With `-targets nats -duration 6s` the export ended 1.0; 1.6; 1.0 s behind, and took a backlog at 101,500; 91,800; 98,600 events a second. On that the exporter used 7.0; 7.3; 7.3 µs an event, and the server 16.2; 17.4; 16.4.

## Recovery

At d861d820. Aims: no session lost, and full service within 3 s. Met.

The seconds from the processes' start, on trusted disks, under load and with no command. A power loss is `headroom fault power-off`.

| Who loses power | 30 edges | Links 90% full, stewards on edges | The same, stewards on machines |
| --- | --- | --- | --- |
| One edge | 0.16; 0.14; 0.13 | 0.33; 0.18; 0.23 | 0.19; 0.21; 0.29 |
| A region, whose network dies 20 s before | 0.37; 0.39; 0.22 | 0.16; 0.29; 0.21 | 0.31; 0.25; 0.27 |
| The whole fleet | 0.45; 0.55; 0.37 | 0.35; 0.38; 0.33 | 0.28; 0.37; 0.24 |

The first column is `bin/recovery -binary $PWD/bin/headroom -edges 30 -rounds 1`, and the judge passed each run.
The others are `go test ./verify/e2e -v -run FullLinksLoseNoSessionToALossOfPower`, with its six cases run at once, each in its own process. All 18 passed, so no session was lost.

| From the same runs of 30 edges | ms |
| --- | --- |
| A refill after the leader stops cleanly (aim 300) | 234; 209; 138 |
| After it is killed | 20; 27; 22 |
| After it is paused | **355; 349; 365** |
| After a region's cut heals | 58; 73; 78 |
| A dead edge's quota, after its horizon | 1,209; 1,204; 1,183 |

## The misses

No code was changed for them, and none was profiled.

**50,000 unary reserves are about all that four cores carry.** The [inference of 2.4 cores](gateway.md#what-carries-the-calls) was wrong: a call costs 36 to 39 µs here, and not 23.
I guessed that the collector was the cost, and ran `-phases grpc:50000` alone at 5d6bacbd, in plain text. Another setting for it hardly moved the CPU.

| The gateway's collector | Carried | Added at p99, ms | CPU, µs a call | MiB |
| --- | --- | --- | --- | --- |
| As it is | 49,924; 42,527; 47,183 | 7.2; 19; 56 | 36.3; 39.0; 37.4 | 87; 105; 103 |
| `GOGC=400`, which turned out to give a smaller heap | 49,966; 46,300; 48,376 | 6.9; 71; 30 | 36.4; 37.7; 36.5 | 41; 43; 44 |

In those three pairs the virtual CPUs waited 2.5, 30 and 20 s in all for their host, so the last two were disturbed. A caller with that much to send should use a stream.

**The gate** makes three calls to the edge for a new viewer, and is compared with one. A viewer who is already admitted was not timed.

**JetStream** is [limited by the server](exporting.md#what-limits-jetstream), and the later server only just reaches the peak. A webhook needs `--batch`.

**A flood** adds up to 7 ms to a quiet tenant's p99, and mostly 2 to 4. Eight kinds of flood missed at least once, and these runs show no one cause.
