# A fleet's figures, as published with 14e712e

This was the manual's page on fleets. It is kept as the record of those runs, and its present tense means that release.
[fleet-runs.md](fleet-runs.md) has the runs that followed.

**The latency aims are missed on separate machines.** They are a p99 of 2.5 ms for the fleet and 5 ms on the worst edge. On 100 one-core
machines the fleet has 4.7 to 6.8 ms, and the worst edge 11 to 18. About half of that is waiting for the core behind the machines' own
software. Only the first release has run on 400 machines, or with 1,000 edges.

[Benchmarking](../docs/internals/benchmarking.md) defines the figures, and shows how to run on many machines. Latency is in ms throughout, and the
baseline is commit 666b45e.

## Separate machines

One-core virtual machines on shared hosts, 1 ms or more apart, with mutual TLS and real syncs. Each edge's load generator shares
its core, and so does the tunnel that carries its traffic. Processors differ by up to a factor of two.

### 100 machines

`benchmarks/fleet/fleet.sh` at commit 1f44336 and seed 0, on Linux 7.3. 100 edges take 12,500 reserves a second over 1.5 million standing, and 400 take
50,000 over 6 million. The baseline ran between the `steady` runs, and is in brackets.

| | `steady` | `stadium` | `stadium --outage` | `faults` | `steady`, 400 edges, four to a core |
| --- | --- | --- | --- | --- | --- |
| Runs | 3 (3) | 1 | 1 | 1 | 1 |
| Requests | 373,685 | 296,008 | 296,008 | 748,840 | 1,499,398 |
| False rejects | **0-1** (88-92) | **0** | **2** | **1,647, or 0.22%** | **1** |
| Those while settled, all on thin links | 0-1 | 0 | 0 | 0 | 1 |
| Points of rejects above the ideal broker, first run | 0.1 | -0.1 | 1.1 | 3.8 | 0.1 |
| Fleet p50 | 0.7-0.9 (0.9-1.1) | 0.8 | 0.8 | 0.8 | 1.4 |
| Fleet p99 | **4.7-5.6** (8.4-13) | **5.6** | **6.8** | **5.1** | 37 |
| Worst edge's p99 | **11-18** (41-63) | **17** | **17** | **12** | 102 |
| Edges with a p99 over 5 | 22-27 (47-57) | 30 | 49 | 29 | 397 |
| Hot edge's p99 | 2.6-9.3 (6.4-35) | 5.5 | 8.8 | 5.0 | 31 |
| Busiest leader's p99 | 5.1-18 (41-63) | 4.6 | 4.8 | 3.7 | 38 |
| p99 while cut off | | | 4.4 | 3.9 | |
| % of a core: median node, busiest | 10-11, 25-28 (13-14, 28-29) | 10, 29 | 10, 29 | 10, 23 | 8, 21 |
| MiB: median, most | 36-37, 46-47 (29-33, 49-52) | 38, 47 | 37, 52 | 38, 52 | 40, 57 |
| Connections, most | 99 (117-179) | 99 | 99 | 99 | 303 |
| Messages sent a second, most | 431-486 (1,884-2,797) | 505 | 484 | 316 | 1,121 |

- Every run passed the judge. The parts' clocks were within 8.4 ms, and the least favourable reading of that error would put the fullest link at 100.04%.
- `faults` misses its aim of 0.1%. 1,452 of its false rejects follow the restart of every edge, which settles in 0.8 s, and 163 that of a region.
  Calls to edges that are down count as rejects against the ideal broker, and are most of that gap.
- With four edges to a core the median machine was 63% busy. That column shows safety, false rejects and the busiest node at full size, but not the latency of 400 machines.

### Where the tail comes from

The tunnel runs at `nice -10`. Every 2 s, on all machines at once, it takes the core: for 7 to 14 ms where that was traced. A kernel thread takes 2 to 6 ms twice a second.
To tell their part from Headroom's, the same machines ran each part under `chrt -r 1`, which puts the edge and its generator ahead of both.

| | Runs | Fleet p99 | Worst edge's | As in the table above |
| --- | --- | --- | --- | --- |
| `benchmarks/floor`: a bare wake-up and sync | 1 | 1.3 | 6.5 | 2.3; 11 |
| `steady` | 3 | 2.46-2.82 | 6.0-8.3 | 4.7-5.6; 11-18 |
| The same on the baseline | 1 | 3.0 | 31 | 8.4-13; 41-63 |
| `stadium` | 1 | 2.62 | 7.3 | 5.6; 17 |
| `stadium --outage` | 1 | 2.45 | 4.5 | 6.8; 17 |
| `faults` | 1 | 2.48 | 5.9 | 5.1; 12 |

Those runs had 0 to 4 false rejects, and `faults` 1,568. In the outage the edge that was cut off had a p99 of 2.8, and the worst survivor of the kills 4.9.

**Do not deploy at real-time priority.** A busy edge then starves the kernel threads that finish its syncs: at 60,000 reserves a second its p99 was 27, against 7.3.
`nice -20` changed nothing. [scale.md](scale.md) has the search.

### 400 and 1,000 edges: the first release

Each column is **one run** of commit 49a9da3, seed 0, with no baseline beside it and its data on the loop device.

| | `stadium`, 400 | `steady`, 400 | `steady`, 1,000 |
| --- | --- | --- | --- |
| Machines | 400 | 395 | 420, with two or three edges each |
| Reserves a second; standing | 52,287; 6.0 million | 49,569; 5.9 million | 250,001; 15.0 million |
| Overbooked, lost or revived | None | None | None |
| False rejects | **0** of 1.05 million | **0** of 1.49 million | **24** of 7.5 million, 10 of them on thin links |
| Rejects above the ideal broker; carried | 0.84 points; 99.79% | 0.22 points; 99.91% | 0.77 points; 99.62% |
| Fleet p50; p99 | 1.0; **5.4** | 1.0; **6.0** | 1.5; **43** |
| The load generator's part of p99 | 1.1 | 1.2 | 14 |
| Hot edge's p99; worst edge's | 4.9; **109** | 4.7; **38** | 35; **11,272** |
| % of a core: median node, busiest | 11, 26 | 11, 32 | 12, 27 |
| MiB: median, most | 36, 70 | 37, 72 | 39, 111 |
| Connections: median, most | 59, 439 | 57, 340 | 85, 788 |
| Messages sent a second: median, most | 95, 1,153 | 102, 1,332 | 121, 1,202 |
| Clock error between parts | 5.2 | 9.8 | 11.5 |

The `steady` run at 400 lacks five edges, whose ports were taken, so the judge fails it as short.

A second `steady` run on all 400 killed a tenth of the edge processes at 10 s and restarted them at 20 s. It passed, with 110 false
rejects in 1.5 million and none while settled. The fleet's p99 was 5.1 ms, and the worst edge's 140 ms.

## The busiest node at full size

`go run ./benchmarks/busiest -edges N -duration 18s -core C [-role heir -kill]` runs one real edge process, and the rest of the fleet
in one program, at the full rate and over TLS. The real edge leads the widest link. It shares one core with its load generator, has real syncs, and serves 85 to 235
reserves a second. In a **failover**, the leader and a tenth of the fleet die at 6 s and return at 12 s, and the real edge takes over.

The machine is a guest with 32 AMD EPYC cores and ext4. Each row is three runs. Those of d6bb3df were made two rows at a time, on separate cores. The rig has no tunnel or silent deaths, and its
records are not judged. A **starved** host withheld one to five cores on average, and a quiet one under 0.01.

| Edges | Host | Commit | p99 | Slowest | % of a core | Most MiB | Connections | Messages sent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | quiet | d6bb3df | **1.8-1.9** | 5-7 | 25-27 | 48-51 | 293 | 950-990 |
| 1,000 | quiet | d6bb3df | **2.3-2.6** | 6-13 | 33-35 | 58-61 | 684-686 | 1,600-1,910 |
| 1,000, failover | quiet | 660530c | **3.5-4.1** | 9-19 | 32-33 | 60-62 | 691-692 | 1,250-1,360 |
| The same, alternating with it | quiet | 791aa89 | 2.9-3.2 | 6-17 | 29-30 | 53-55 | 689-691 | 1,000-1,190 |
| The same | withheld up to 0.3 cores | a573100 | 6.6-7.7 | 12-20 | 44-48 | 57-60 | 691-693 | 1,150-1,260 |
| 100 | starved | d6bb3df | 5.2, 7.0, 31 | 8-87 | 18-23 | 39-40 | 99 | 240-260 |
| 400 | starved | d6bb3df | 17, 28, 132 | 30-191 | 35-46 | 49-52 | 293 | 660-970 |
| 1,000 | starved | d6bb3df | 9.5, 17, 51 | 21-93 | 41-52 | 59-61 | 685-691 | 1,070-1,570 |
| 1,000, failover | starved | d6bb3df | 8.3, 11, 20 | 16-43 | 45-52 | 57-61 | 693-697 | 960-1,230 |

Only runs on a quiet host met the 5 ms aim. In a failover the new leader's own edge is about 1 ms slower at p99 than at 791aa89, and 6 MiB larger.

## The simulator, at full rate

`headroom sim --scenario NAME --edges N` at commit d6bb3df, seed 0, one run each. It runs the shipped protocol code with a 10 ms refill. Its nodes take
no time to compute, so it says nothing of latency or CPU. Every run passed the judge.

| `steady`, 30 s | 100 edges | 400 edges | 1,000 edges |
| --- | --- | --- | --- |
| Links; reserves a second | 500; 12,500 | 2,000; 50,000 | 5,000; 250,000 |
| Standing reservations | 1.5 million | 6.0 million | 15.0 million |
| False rejects, all on thin links | 1 of 373,685 | 0 of 1.5 million | 6 of 7.5 million |
| Sharers of the widest link | 100 | 286 | 682 |
| Messages sent a second: median node | 75 | 76 | 87 |
| The same: second busiest node | 328 | 464 | 845 |
| The same: **busiest node** | **520** | **1,038** | **2,840** |
| Distinct peers: median node, busiest | 19, 99 | 21, 292 | 25, 684 |
| Messages a request: rebalancing, Raft, backup | 0.12, 0.25, 0.44 | 0.14, 0.25, 0.44 | 0.13, 0.17, 0.22 |

The rate for each edge doubles from 400 edges to 1,000.

| 400 edges | False rejects | While settled | Messages a second; peers (median, busiest) |
| --- | --- | --- | --- |
| `stadium` | 0 of 1.05 million; the link fills to 99.99% | 0 | 76, 1,001; 22, 307 |
| `faults` | 1,244 of 3.0 million | 0 | 75, 974; 24, 292 |
| `steady`, with every tenth edge killed at 10 s | 135 of 1.5 million | 0 | 75, 1,020; 23, 291 |

In `faults`, 1,126 follow the restart of every edge, which settles in 0.04 s, and 105 that of a region. The run has 0.041%,
and the aim is 0.1%. The lost disks took ten records, the oldest from 29 ms before the crash.

Killing a tenth causes no false reject for 9 s. Then they grow, to 32 in the twentieth second: the dead edges' callers release, but that
quota stays frozen, so links that were full fall below 95%. The run is a folder from `headroom scenario`, with 40 `kill` rows in its `events.csv`.

## Real processes on one machine

`headroom bench --workload` on uninett2010: 74 processes and 40,307 requests, on the same kind of guest, with one disk, real syncs and loopback
traffic. The baseline ran between the runs, and is in brackets. Every run passed the judge. On the starved host, latency shows the host more than the code.

| | a573100; the host withheld 1, 0.1 and 0.2 cores | d6bb3df, starved host |
| --- | --- | --- |
| Runs | 3 (3) | 3 (2) |
| False rejects | **104, 91, 107** (801-828) | 108, 135, 203 (828, 975) |
| Those not on thin links | 0 (21-28) | 1, 2, 15 (28, 43) |
| Fleet p50 | 1.4, 1.2, 1.2 (1.3) | 2.8, 7.0, 20 (2.1, 9.8) |
| Fleet p99 | 4.7, 2.5, 2.8 (2.9-3.2) | 32, 45, over 90 (12, 49) |
| Worst edge's p99 | 7.5, 4.0, 5.7 (4.3-6.2) | 42, 72, 119 (15, 63) |
| % of a core, busiest node | 33-36 (39-42) | 28-33 (31-37) |
| MiB, most | 29-30 (25) | 31-32 (27) |

One disk limits how many edges a machine can hold at the full rate. A lower `--rate` is no substitute, since scenarios size their links from it. That makes
many links thin, with more false rejects and far more messages a request.

### Recovery

Three runs of `go run ./benchmarks/recovery -binary PROGRAM -rounds 2` at commit d6bb3df, with 12 processes on the starved host. The first four rows are six
faults each, under load, and the last two are three each.

| From | Until | Median | Range |
| --- | --- | --- | --- |
| A steward's leader is killed | A refill works | 39 ms | 23-49 ms |
| It is paused | The same | 354 ms | 348-380 ms |
| It is told to stop | It has exited, and a refill works | 197 ms | 174-216 ms |
| A region's cut heals | A refill works | 46 ms | 21-65 ms |
| A dead edge's horizon | Its quota is back | 1.01 s | 1.01-1.02 s |
| The same, if it led the steward | The same | 1.17 s | 1.13-1.25 s |

A killed leader's connections end at once, which starts the election. A machine that loses power is silent, and takes as long as a pause.

## What would break first at 10,000 edges

This is inferred from the busiest node at 400 and 1,000. Nothing was run at that size. The median node's load hardly depends on the
fleet's size. But one link has one steward, whose leader talks to every sharer, and the widest link of `steady` would have 5,170.

1. **That leader's memory** grows by 25 to 35 KiB a sharer. It passes 64 MiB at about 800 sharers, and would reach 170 to 210 MiB.
2. **Its failover.** A TLS handshake takes about 1 ms of the core. Past 1,000 sharers the last ones wait over a second, and answer `CUT_OFF`
   once their slack is gone.
3. **Its core** is full at about 3,700 sharers, on a straight line through those two sizes. Raft's share is constant, but rebalancing grows with the link's traffic.
4. **Thin links.** A link needs 1 Gbps for each sharer not to be thin at 25 Mbps requests, so 5,170 sharers need over 5 Tbps.
5. **The tools.** Placing stewards is quadratic, and takes 8-14 s. The judge takes at most 200 million rows, and 30 s has 225 million.

The cure for the first three is to split a link's capacity among several stewards. It is not built.
