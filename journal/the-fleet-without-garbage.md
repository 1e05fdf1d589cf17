
A thousand machines were refused, and 500 could not be started. So this run has 300, which is **under a third of the full size.**

## Method

`benchmarks/fleet/fleet.sh` ran 20 s of `evening` with `--edges 287 --links 1500 --seed 23 --hold 32s --rate 75000`, on 4a7c72c5. Each of 287 one-core virtual machines had one edge, its load generator and a network tunnel, with TLS and trusted disks. Twelve four-core machines were the steward machines. A round trip took 2.5 ms.

The order was the bare server with two syncs, 0.9.0, this build, the bare server with one sync, `trust_sync`, the outage, this build, 0.9.0, and then both at twice the rate. Every run of Headroom passed the judge.

**The limit** is the bare server on the same machines and trace, with as many syncs as the edge. It sends no copies, so no edge can reach it.

## Where the time goes

This is the second run of this build, beside the bare server with two syncs. [The first such table](where-the-time-goes.md#method) says how each row is measured.

| 287 edges' machines | Half | 90% | Last |
| --- | --- | --- | --- |
| **Phases of the run, in seconds** | | | |
| Start the edge, until it is ready | 1.19 | 1.33 | 1.42 |
| Place the standing reservations | 0.62 | 1.17 | 4.18 |
| Read every id back | 0.07 | 0.15 | 0.74 |
| **The typical request, in ms** | | | |
| From when it was due until its answer | 1.57 | 3.01 | 13.6 |
| The limit: the bare server's on that machine | 0.67 | 0.95 | 3.20 |
| The one over the other | 2.40 | 3.88 | 11.5 |
| Until the generator sent it | 0.07 | 0.12 | 0.82 |
| In the edge, as a mean | 1.29 | 2.63 | 13.0 |
| One commit of its log, as a mean | 0.63 | 1.16 | 4.22 |
| **The slowest 1%, in ms** | | | |
| From when it was due until its answer | 5.44 | 20.5 | 144 |
| The limit: the bare server's on that machine | 2.06 | 5.15 | 29.4 |
| The one over the other | 2.83 | 6.98 | 26.4 |
| Until the generator sent it | 0.73 | 5.47 | 42.0 |
| Commits over 2.5 ms, in % | 0.52 | 5.85 | 45.3 |
| **For each Reserve, with its share of Releases** | | | |
| Reserves a second | 186 | 415 | 2189 |
| The edge's CPU, in µs | 1108 | 1632 | 2511 |
| Its context switches | 24.0 | 29.3 | 35.3 |
| Its threads' wait for the core, in µs | 1036 | 1821 | 6143 |
| Flushes of the disks | 3.70 | 4.41 | 4.96 |
| Packets sent | 15.1 | 18.9 | 24.0 |
| **A core's time, in %** | **The 90% with the lowest p99** | **The last 10%** | **Steward machines** |
| The node computes | 11.6 | 16.9 | 8.71 |
| It sends and receives, in the kernel | 2.24 | 3.08 | 1.68 |
| It writes and syncs, in the kernel | 5.43 | 7.56 | 2.78 |
| It sleeps, wakes and polls, in the kernel | 3.76 | 6.28 | 4.24 |
| The load generator runs | 5.26 | 8.24 | 0.03 |
| The kernel's threads and interrupts serve the disk | 1.46 | 2.00 | 1.45 |
| Others run, such as a tunnel | 11.5 | 16.7 | 11.6 |
| The host has taken the core | 2.76 | 18.4 | 9.21 |
| It waits for the disk | 5.69 | 4.57 | 3.89 |
| It waits for a request | 44.9 | 17.9 | 51.6 |
| **Why an edge was last, by the first cause that fits** | **The 90%** | **The last 10%** | **Those over 5 ms** |
| Its host took 1% of its core or more | 138 | 28 | 133 |
| It had twice the median edge's requests | 5 | 0 | 3 |
| The bare server's p99 there was 1.5 times the median | 10 | 1 | 6 |
| Over 1% of its commits took 2.5 ms | 1 | 0 | 1 |
| None of those | 104 | 0 | 21 |

## Beside 0.9.0

| | Bare, one sync | Bare, two | 0.9.0 | This build | With `trust_sync` |
| --- | --- | --- | --- | --- | --- |
| The median edge's p50, ms | 0.55 | 0.67 | 1.53; 1.66 | 1.58; 1.57 | 1.29 |
| Its p99, ms | 2.02 | 2.06 | 5.57; 5.98 | 5.57; 5.44 | 4.58 |
| That over the bare server's with the same syncs | | | 2.7; 2.9 | 2.7; 2.6 | 2.3 |
| The fleet's p99, ms | 4.1 | 4.7 | 27; 27 | 25; 25 | 24 |
| Undisturbed edges over 5 ms | 2 of 144 | 5 of 167 | 41 of 130; 31 of 101 | 19 of 94; 27 of 113 | 13 of 127 |
| The median edge's CPU for a Reserve, µs | 285 | 319 | 1,143 in the second run | 1,108 in the second run | |
| A refill's p50 and p99, ms | | | 6.3, 24; 7.0, 28 | 6.5, 26; 7.6, 37 | 6.1, 22 |
| False rejects a million | | | 353; 369 | 337; 368 | 334 |
| The most memory of any edge, MiB | | | 87; 87 | 83; 86 | 83 |

1. **The median edge gains next to nothing,** and the aim of 1.4 times the bare server is missed. At 190 reserves a second it made little garbage before. Its machine is busy for 45% of the time against the bare server's 13%, and [no change that keeps both copies prompt](a-lone-requests-path.md) has moved that.
   The last ones were last for their hosts: 28 of those 29 lost over 1% of the core, and 18% on average.
2. **The busiest edges gain, and still break first.** At 150,000 a second, the five busiest answered 2,100 to 4,400 a second each. Their p99s were 56, 35, 33, 28 and 155 ms, against 175, 79, 34, 24 and 436 on 0.9.0. The fleet's p99 was 37 ms against 83, and the median edge's 7.8 against 9.1. That is one run each.
   No edge had over 40% of its core in either, since its generator, its tunnel and its host take the rest.
3. **False rejects are the same,** and all on thin links. The simulator's gain of 7% is within these runs' spread. Refills were a little slower in both calm pairs of runs, and faster at twice the rate and with `trust_sync`, so I see no change there.
4. **With the outage, no call failed at a healthy edge.** The median edge's p99 was 5.4 ms, and false rejects rose to 1,025 a million.

## What stands in the way

- For the median edge, it is the two prompt copies of each frame, and code that runs on cold caches.
- For the busiest, it is the core that it shares here. Alone on a core, an edge answers 37,500 a second within 5 ms.
- The busiest steward machine used 0.9 of a core, and sent 5,300 to 6,500 messages a second. At 10,000 edges [the simulator gives it 13,400](ten-thousand-edges.md), which is past the 11,000 or so that its one lock is thought to allow. Nothing here has changed that, and I did not measure it again.

## One edge on one core

585e67cf and 0.9.0 ran by turns on a quiet machine with one disk, three times. [The figures](../docs/figures.md) have the commands and the ranges.

| p99, ms | 0.9.0 | Now |
| --- | --- | --- |
| A stream at 12,500 a second | 5.3; 3.4; 3.5 | 2.8; 2.5; 2.8 |
| At 25,000 | 12; 5.7; 6.7 | 2.9; 4.0; 4.0 |
| At 37,500 | 14; 6.9; 13 | 3.9; 3.7; 4.8 |
| At 50,000 | 38; 8.8; 8.1 | 4.5; 6.9; 5.7 |
| At 62,500 | 73; 12; 28 | 6.1; 5.9; 9.0 |
| On a trusted disk, at 12,500 | 4.2; 6.7; 6.8 | 3.5; 2.9; 3.7 |
| At 25,000 | 8.0; 7.8; 5.9 | 3.7; 4.1; 4.1 |
| Unary gRPC at 10,000 | 6.1; 4.8; 4.0 | 2.7; 2.7; 2.9 |
| At 15,000 | 5.2; 11; 8.1 | 3.2; 4.1; 4.1 |
| At 20,000 | 6.7; 9.1; 7.9 | 3.6; 3.7; 5.02 |
| Three edges at 6,000 each | 5.5; 5.3; 5.8 | 3.7; 3.0; 4.2 |
| The stadium | 3.9; 3.9; 3.7 | 3.2; 3.2; 3.4 |
| `BenchmarkReserve/plain/15000`, µs for a pair | 3.3; 3.5; 3.4 | **3.8; 3.9; 3.8** |

The last row is the core alone, with the simulator's disk. It is an eighth slower, where the aim was a half. The fixes since 0.9.0, the new policy and the simulator's own new checks all lie in it, and I did not part them.
