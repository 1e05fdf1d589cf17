# One edge on one core, against the release f8b4096

"Now" is 2ee41af. A plain Reserve costs less than in the release, and unary gRPC and JSON reach about the same rates. Two things are worse:
the stream's p99 at 75,000 reserves a second, and a busy edge's memory, which is 92 MiB where it was 61. The second has since been mended.

## Method

The two commits took turns, three runs each, on a quiet 32-core virtual machine (AMD EPYC, ext4, no TLS on the API). Each used its own `benchmarks/edge`.
The top rates, the costs and the search for a cause each had a fresh machine. Since [the first run on one is the worst](busy-core.md), each build first
served the stream at 125,000 a second for 8 or 10 s, unrecorded. No other run is left out, and the judge failed none. Times are in ms, and runs are in order.

```sh
go build -o bin/ ./cmd/headroom ./benchmarks/edge
edge="bin/edge -binary $PWD/bin/headroom -core 3"
big="$edge -clients 4 -live 200000"

$big -rates 37500,50000,62500,75000,87500,100000,112500,125000 top
$big -transport grpc -rates 10000,15000,20000,25000,30000,35000 top
$big -transport json -rates 2000,3000,4000,5000,6000 top

$edge cost   # three times in each run
$big -rates 75000 -window 15s top
$edge -clients 1 -transport grpc -rates 250,6000 -window 6s top
$edge -clients 1 -window 65s footprint &   # beside the next, on one disk
$edge -core 9 -clients 1 -transport grpc -rates 3500 -window 80s top
```

The central broker is [the same as before](edge-at-14e712e.md): Valkey 9.1.0 with a Lua function, on the same core, with 200,000 standing reservations and a sync for every write.
Its program is not in this repository. It ran on 8 pipelined connections just before each climb of the stream, and on 400 plain ones just before each of unary gRPC.

## Top rates

Each step lasts 3 s. The top rate is the highest step with a p99 within 5 ms before three misses in a row, so it can lie above a miss.

| Stream, p99 | 37,500 | 50,000 | 62,500 | 75,000 | 87,500 | 100,000 | 112,500 | 125,000 | Top |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f8b4096 | 3.10 | 2.67 | 3.41 | 3.98 | 18.2 | 35.1 | 19.7 | 222 | 75,000 |
| | 2.48 | 2.85 | 3.15 | 3.04 | 4.01 | 14.5 | 9.34 | 227 | 87,500 |
| | 2.72 | 2.77 | 3.87 | 2.85 | 4.09 | 16.4 | 12.3 | 120 | 87,500 |
| Now | 2.33 | 3.04 | 3.33 | 7.52 | 7.04 | 4.74 | 16.5 | 33.0 | 100,000, after two misses |
| | 28.8 | 2.65 | 4.01 | 16.0 | 7.78 | 27.7 | 25.5 | 10.4 | 62,500 |
| | 2.43 | 2.77 | 3.58 | 5.05 | 22.1 | 12.3 | 12.2 | 23.4 | 62,500 |

At 125,000 the release falls behind, with a p50 of 141, 47 and 11. Today's code keeps up, with 4.5, 1.8 and 2.0. I do not know the cause of the 28.8.

| Unary gRPC, p99 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 | 35,000 | Top |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f8b4096 | 3.07 | 3.97 | 4.42 | 6.72 | 8.26 | 7.17 | 20,000 |
| | 2.93 | 3.73 | 3.15 | 5.41 | 9.09 | 13.3 | 20,000 |
| | 2.94 | 3.23 | 3.55 | 3.66 | 8.26 | 8.38 | 25,000 |
| Now | 2.19 | 2.64 | 3.01 | 7.42 | 9.86 | 14.4 | 20,000 |
| | 2.29 | 2.81 | 3.07 | 5.18 | 10.7 | 12.0 | 20,000 |
| | 2.69 | 2.50 | 3.20 | 6.69 | 6.50 | 7.46 | 20,000 |

| JSON over HTTP/1.1, p99 | 2,000 | 3,000 | 4,000 | 5,000 | 6,000 | Top |
| --- | --- | --- | --- | --- | --- | --- |
| f8b4096 | 2.43 | 6.33 | 5.63 | 4.06 | 12.2 | 5,000, after two misses |
| | 2.91 | 3.81 | 4.93 | 5.73 | 5.57 | 4,000 |
| | 2.42 | 65.5, with the generator 18 late | 4.89 | 3.82 | 5.98 | 5,000 |
| Now | 2.03 | 2.43 | 3.18 | 2.98 | 5.34 | 5,000 |
| | 1.74 | 2.46 | 2.40 | 2.88 | 8.32 | 5,000 |
| | 2.48 | 3.02 | 4.51 | 3.76 | 5.86 | 5,000 |

| Pipelined Valkey, p99 | 7,500 | 10,000 | 12,500 | 15,000 | 17,500 | 20,000 | Top |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before f8b4096 | 2.14 | 2.76 | 3.70 | 6.73 | 37.9 | 83.4 | 12,500 |
| | 2.29 | 2.80 | 4.85 | 10.0 | 19.5 | 38.4 | 12,500 |
| | 3.83 | 5.04 | 4.57 | 12.1 | 70.5 | 24.3 | 12,500 |
| Before today's code | 2.74 | 3.38 | 9.99 | 13.1 | 76.1 | | 10,000 |
| | 2.26 | 2.43 | 4.87 | 21.8 | 22.6 | 150 | 12,500 |
| | 2.14 | 2.57 | 4.09 | 10.3 | 46.7 | 154 | 12,500 |

| Valkey on 400 connections, p99 | 2,500 | 5,000 | 7,500 | 10,000 | 12,500 | 15,000 | Top |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before f8b4096 | 1.38 | 2.05 | 3.88 | 19.0 | 46.1 | 121 | 7,500 |
| | 1.39 | 1.86 | 3.30 | 10.3 | 22.5 | 279 | 7,500 |
| | 1.34 | 1.86 | 3.46 | 9.20 | 121 | 30.3 | 7,500 |
| Before today's code | 1.60 | 2.71 | 5.91 | 33.3 | 71.4 | | 5,000 |
| | 1.37 | 1.89 | 4.19 | 8.41 | 87.8 | 158 | 7,500 |
| | 1.49 | 2.44 | 3.61 | 70.4 | 188 | 452 | 7,500 |

## Cost and memory

These have 15,000 standing reservations. In the second run of today's code, the machine waited 2.5 s in all for its host's processors, against 0.3 to 0.5 s in the others.

| | f8b4096 | Now | Change in the median |
| --- | --- | --- | --- |
| % of the core at 250 unary reserves a second | 16.2, 14.7, 13.9 | 11.0, 13.2, 11.6 | 21% less |
| At 3,500 | 59.1, 59.0, 60.1 | 50.6, 52.1, 50.4 | 14% less |
| At 6,000 | 72.6, 72.1, 72.4 | 62.7, 65.2, 65.6 | 10% less |
| At 125 on the stream | 9.4, 8.6, 8.9 | 7.1, 7.9, 7.0 | 20% less |
| Idle | 0.30, 0.31, 0.33 | 0.33, 0.32, 0.31 | |
| A reserve and its release in bulk, µs | 7.26, 7.30, 6.54; 6.45, 6.43, 6.01; 6.84, 6.43, 6.80 | 5.16, 5.07, 5.41; 5.65, 6.54, 6.80; 5.57, 5.65, 6.32 | 14% less, but the ranges overlap |
| p99 at 125 | 1.93, 1.61, 1.63 | 1.65, 2.37, 1.66 | |
| At 250 | 1.73, 1.48, 1.46 | 1.19, 1.77, 1.51 | |
| At 3,500 | 2.06, 1.96, 2.00 | 1.70, 2.70, 1.63 | |
| At 6,000 | 2.61, 2.32, 2.46 | 1.89, **6.11**, 2.30 | |
| The longest answer at those four rates | 8.8, 9.2, 10.3 | 9.0, **98**, 9.1 | |
| Most MiB at 125 | 42.7, 45.3, 42.8 | 46.7, 51.0, 47.2 | 10% more |
| MiB after 80 s at 3,500 | 61, 60, 61 | **92, 92, 92** | Half more |
| MiB after 6 s at 6,000 | 57, 58, 58 | **78, 78, 82** | A third more |

## Why memory grew

Since d30538e the collector's pacer allows twice `/gc/scan/heap:bytes` of garbage, up to 40 MiB. That was meant for edges with thousands of links, and takes the metric for the live heap's pointers.
But the runtime adds each allocation with pointers to it until the next collection, so it counts garbage too, and garbage raises its own allowance.

With `GODEBUG=gctrace=1` at 3,500 a second and 15 MB live, the release's goal stayed at 25 MB. Today's jumped from 24 to 55 MB after 13 s. A trial build without that term had 62 MiB after 80 s.
Those are single runs on a busy machine. The trial was not run with thousands of links, which is what the term is for.

The pacer now reads that metric just after each collection, when it holds only what was scanned. These are three alternating runs of that change alone (9a1106e and f0aab04) on a quiet machine:

| | Before it | With it |
| --- | --- | --- |
| MiB after 35 s at 3,500 a second | 88, 88, 87 | 60, 60, 60 |
| p99 there | 1.67, 1.72, 1.57 | 1.70, 2.02, 1.73 |
| The stream's p99 at 75,000 a second | 10.1, 9.2, 4.1 | 4.4, 6.5, 6.6 |
| A cut over 9,000 paths: p99 at 250 a second | 4.5, 4.5, 5.3 | 3.4, 5.9, 12.8 |
| At 6,000 | 7.8, 9.1, 8.3 | 7.0, 8.6, 3.5 |
| Classes are added: p99 at 250 | 10.6, 12.2, 10.2 | 5.8, 5.4, 6.2 |
| At 6,000 | 13.5, 15.3, 21.1 | 8.6, 9.6, 10.8 |

The fear was that edges with thousands of links would lose their allowance. One run of the cut was worse, and adding classes was better in all three, which I cannot explain.

## Why the stream's tail grew

This is 75,000 a second for 15 s. The rows with `GOGC=off` lasted 10 s. The first two rows are from one machine, and the rest from another.

| | p50 | p99 | p99.9 | Longest | % of the core |
| --- | --- | --- | --- | --- | --- |
| f8b4096 | 1.45, 1.32, 1.57 | 3.79, 3.36, 3.94 | 9.8, 7.5, 11.5 | 16, 12, 17 | 93.5, 93.2, 94.0 |
| Now | 1.59, 2.25, 1.74 | **5.47, 10.1, 23.2** | 24, 18, 39 | 30, 22, 49 | 94.5, 95.2, 94.6 |
| 1e98a8d, just before [couriers](one-wake-up.md) | 1.50, 1.57, 1.42 | 5.70, 5.50, 3.90 | 13, 10, 13 | 19, 15, 21 | 94.1, 94.1, 93.5 |
| 29ea805, which adds them | 1.71, 2.10, 1.81 | 6.91, 11.2, 9.28 | 16, 24, 37 | 23, 31, 46 | 94.5, 95.1, 94.7 |
| 1e98a8d with `GOGC=off` | 2.42, 1.58, 1.83 | 5.60, 3.66, 5.05 | 7.7, 5.1, 7.6 | 12, 9.5, 13 | 95.8, 93.8, 94.8 |
| 29ea805 with `GOGC=off` | 1.55, 1.85, 1.56 | 4.35, 4.05, 3.85 | 7.0, 6.2, 5.8 | 12, 11, 12 | 94.3, 94.9, 94.5 |

So couriers lengthen the tail, and only when there are collections. Most of the loss appears at that commit. Its parent also missed twice, on a machine where f8b4096 was not run, so earlier changes may have a part.
It is not the collector's own work: in `perf` profiles at 60,000 a second on a busy machine, marking and sweeping took 0.3 to 0.4% of the release's time and 0.5 to 0.6% of today's.

I infer, and have not traced, that a finished sync is noticed late. A courier answers through Go's poller, which one processor reads only when it has nothing else to run or when 10 ms have passed,
and the collector's background goroutines give it something to run. The earlier check of couriers had no step between 60,000 and 120,000. The loss begins above ten times the hottest real load.
