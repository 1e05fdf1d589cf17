# The figures, as published with 36f29d99

This was the manual's page. It is kept for its comparisons between releases, and for what the former recovery cost. Its present tense means that release.

[Benchmarking](../docs/internals/benchmarking.md) defines the measures. A figure in bold misses its aim.
**Unless a passage says otherwise, it was measured on the fifth release, cadb773**, beside the fourth, f8b4096, on the same input.
Since then an edge sends more messages, takes 10% more memory for each reservation, and on a trusted disk takes 60% to 70% longer to answer, by `experiments/tip`.
The [journal](README.md) has the causes and the other runs.

## False rejects, simulated

These are first decisions, in rejects a million, with a refill of 10 ms and no faults. The policy was tuned on other seeds. The [seer](../docs/concepts/false-rejects.md#other-policies) knows the coming demand and has no delay.
Each scenario is one run of `headroom sim --scenario NAME --edges 400` with `--seed 11`, and one with 12. The releases ran the same traces. The grid's figures are means over [its cells](../docs/concepts/false-rejects.md#the-grid), with `-seed 2`.

| Workload | 14e712e | f8b4096 | cadb773 | Seer | Requests that wait, with `wait`: f8b4096 | cadb773 |
| --- | --- | --- | --- | --- | --- | --- |
| `evening` | 2,424; 2,539 | 2,355; 2,436 | 1,839; 1,875 | 940; 1,891 | 2.8%; 2.6% | **1.4%; 1.1%** |
| `kickoff` | 4,223; 3,792 | 3,282; 3,170 | 2,667; 2,770 | 2,669; 2,198 | 3.2%; 2.8% | **2.1%; 1.6%** |
| `backbone` | 11,898; 7,519 | 12,346; 6,697 | 10,379; 6,058 | 8,501; 4,462 | 4.9%; 3.7% | **3.7%; 2.5%** |
| `rings` | 20,066; 4,694 | 12,271; 3,125 | 10,307; 2,914 | 11,880; 2,855 | 5.6%; 1.9% | **3.2%; 1.3%** |
| `longtail` | 8,472; 1,191 | 7,799; 1,005 | 6,914; 979 | 6,177; 489 | 3.1%; 2.1% | **2.3%**; 0.9% |
| `calls` | 1,120; 3,422 | 635; 2,978 | 700; 2,588 | 346; 1,719 | 1.5%; 2.4% | **1.1%; 1.8%** |
| The Topology Zoo's Uninett 2010 map | 3,176 | 3,275 | 2,754 | 1,637 | | |
| The grid | 51,269 | 46,218 | **36,284** | 25,400 | 20.8% | 14.5% |
| Its half that was not tuned on | 46,242 | 40,228 | **30,119** | 22,358 | | |

- Links that are not thin have at most 2.4 a million in the scenarios, and 0.3 in 15 s of `evening` and of `backbone` at 1,000 edges, before the last change to rationing. The aim is 10. The grid has **57**, and had 264.
- The grid's aim is a third fewer than the better release. It has **21%** fewer. Its cells run from none to 343,544 with a median of 9,911, and **four** are over a tenth worse than their better release.
  With no retry it has 36,561, with kept retries 21,273 and with `wait` 20,538, where f8b4096 has 46,612, 24,444 and 24,435.
- The seer keeps 21 of the grid's lone links past 95%. The policy keeps **19** of them there, and f8b4096 kept 18.
- After a `wait` of 200 ms, eleven of the twelve runs have no false reject, and one has **9** in all. The aim is none, with under 1% of requests waiting.
- The scenarios carry 99.5% to 99.8% of the ideal broker's bandwidth, and the aim is 99%. Each of the grid's 48 lone links carries at least 96.5% if callers keep their retries or wait.
  If they do not, **12** carry under the aim of 95%, and the worst **78%**. The seer has 9 under it.
- After one retry, the worst edge's odds are 2.5 to **5.7** points below the ideal broker's, and with `wait` 3.1 to **7.1**. The aim is 5.

After this version's fixes to the policy, the six scenarios were run again with seed 11 beside cadb773. False rejects moved by -2.1% to +1.1%, which one seed cannot tell from no change.
They now send **1.2 to 2.5** background messages a request, where the aim is 0.5. That is 7% to 14% more in all, and 28% to 40% more for rebalancing. The [journal](policy-fixes-measured.md) has each run.

## On separate machines

Each of 400 one-core virtual machines ran one edge, its load generator and a network tunnel, with TLS and real syncs, by `benchmarks/fleet/fleet.sh`. Sixteen more, with four cores each, were the steward machines.
The workload is 30 s of `evening` with seed 1, at 49,000 reserves a second. The two releases ran twice each, in turn. The bare server only reads, syncs and answers, under the same client and trace.
The outage, at the peak, kills a tenth of the edges and a steward machine, and cuts one more edge off. Every run of Headroom passed the judge. These runs lack cadb773's last fixes to recovery, and one to the collector that [lowered a busy edge's memory](#one-edge-on-one-core) by a third.

| | f8b4096 | cadb773 | With the outage | A bare server | Aim |
| --- | --- | --- | --- | --- | --- |
| Fleet p99, ms | 9.3; 8.3 | 3.65; 3.62 | 3.76 | 2.72 | 5 |
| That over the bare server's | 3.4; 3.1 | **1.34; 1.33** | **1.38** | | 1.25 |
| The median edge's p99, ms | 4.2; 4.5 | 2.8; 2.8 | 3.1 | 2.0 | |
| Edges over 5 ms, of the 363 to 384 that lost under 1% of their core to the host | 111; 129 | **8; 10** | **17** | 1 | None |
| The worst of those edges, ms | 23; 32 | **5.8; 6.9** | **11** | 6.0 | 5 |
| False rejects a million | 4,687; 4,315 | 2,570; 2,618 | 3,046 | | |
| That over the simulator's | 1.57; 1.45 | 0.86; 0.88 | 0.88 | | 1.2 |
| False rejects a million after one retry | 27; 9 | 1.4; 0 | 166 | | |
| A refill's p50, ms | | 5.5; 5.8 | 5.5 | | 10.4 |
| The longest refill, ms | | At most 108 | At most 181 | | 300 |
| Calls that failed at healthy edges | 0 | 0 | 0 | | None |
| The median edge's connections | 104; 91 | 19 | 19 | | 20 |
| An edge's memory in MiB: median, most | 47, 66 | 46, **83** | 46, **89** | | 64 |
| Background messages a request | 1.51; 1.47 | **1.39; 1.37** | **1.34** | | 0.5 |

The edge that was cut off had a p99 of 2.6 ms. The fleet's was **4.35** ms in the 5 s after the kill, where the aim is that it does not move. Links that are not thin had 1.4 false rejects a million.
A refill's aim is 1.3 times two round trips of 3.73 ms and a sync of 0.55. The busiest steward machine used 1.2 cores, and the median edge a tenth of one.

**Neither cadb773 nor this version has been run on 1,000 machines.** f8b4096 missed there by far, with a fleet p99 of 18 ms, on machines whose bare sync took 3 to 5 ms.

On one quiet machine, the [independent fault check](../verify/audit/README.md) measures a p99 of 2.8 ms in its one trial that runs alone, and 2.6 ms at edges that are cut off.
After a steward machine falls silent, its slowest refills take **468 to 833** ms, where the aim is 300. On nine busy one-core machines that also host the stewards, its two loads had a p99 of **22 and 109** ms.

`go run ./benchmarks/planchange` runs one edge and one steward machine under a whole fleet's plan. A change takes the edge 0.4 ms at 1,000 edges, and 1.4 to 3.3 ms (once **12**) at 10,000.
Its heap is 5.8 and 11.6 MiB, so it **still grows** with the fleet. What breaks next is the steward that orders changes, whose members take up to 150 ms over one at 10,000 edges.

## What a fault costs

`go run ./benchmarks/recovery/outages` simulates 24 edges in three regions for 11 minutes, with links at 90% and hour-long ttls. The table counts false rejects in one run.
This section's current figures are from commits fd306da and 5962a0a.

| Event | cadb773 | Now | Full service |
| --- | --- | --- | --- |
| A planned move, or a dead disk replaced after a clean stop | 0 | 0 | At once |
| A crash while cut off or with both backups down, or a restart of every process | 0 | 0 | At once |
| A whole fleet loses power, with trusted disks | 5 | 7 | In 0.04 s |
| Six of a region's eight edges return from a blackout, with trusted disks | 24 | 5 | In 0.43 s |
| A machine is destroyed, and its fence is ended after 60 s | 419 | 621 | 0.09 s after the command |
| An untrusted disk loses power, and nobody acts | 4,908 | **5,042** | At the horizon |
| An edge is cut off for an hour | 0 | 0 | Throughout |

The next table counts the sessions with 90 s ttls that lapse after one untrusted edge with 3,750 of them loses power, if nobody acts. It comes from `-only power-loss-untrusted -fill F`.

| Its link's fill | cadb773 | Now |
| --- | --- | --- |
| 44% | 0 | 0 |
| 60% | 593 | 597 |
| 90% | 2,834 | 2,830 |

Shared links have no such margin, so a region's blackout at 44% drops **7,189** sessions (7,072 at cadb773).

## One edge on one core

`go run ./benchmarks/edge -binary headroom top` finds the most reserves a second that keep p99 within 5 ms, among the `-rates` that it is given. These are three alternating runs of each version
on a quiet 32-core virtual machine, with 200,000 standing reservations and no TLS. A central broker on Valkey 9.1 ran before each. The [journal](edge-against-f8b4096.md) has the commands and every step.

| Way in | f8b4096 | cadb773 | Valkey |
| --- | --- | --- | --- |
| Batch stream | 75,000 to 87,500 | 62,500, and once 100,000 after two lower rates missed | 10,000 to 12,500 |
| Unary gRPC | 20,000 to 25,000 | 20,000 | 5,000 to 7,500 |
| JSON over HTTP/1.1 | 4,000 to 5,000 | 5,000 | |

The stream's tail is longer than at f8b4096. At 75,000 a second, six runs had a p99 of **4.4 to 23** ms, where three of f8b4096 had 3.4 to 3.9.

This version's fixes have raised the median p99 on busy streams by about 30%, although the ranges overlap. The next table gives it in ms, as the median and range of four alternating runs of `top` on such a machine. The [journal](what-the-fixes-cost-an-edge.md) has the commands.

| Reserves a second | cadb773 | Commit 96ec70c |
| --- | --- | --- |
| 250 by unary gRPC | 1.7 (1.4 to 1.9) | 1.8 (1.7 to 1.9) |
| 6,000 by unary gRPC | 2.9 (2.2 to 3.5) | 2.6 (2.4 to 3.0) |
| 37,500 on streams | 2.6 (2.2 to 9.4) | 3.4 (2.4 to 3.9) |
| 62,500 on streams | 3.8 (3.1 to 5.5) | **5.0** (3.7 to **7.3**) |

At 6,000 a second the edge uses **70 to 71** MiB, where cadb773 used 60 to 62.

By the medians, a plain Reserve takes 21% less of the core than at f8b4096 at 250 a second, and 10% less at 6,000. With 15,000 standing reservations, an edge uses at most 51 MiB at 125 reserves a second, and 60 MiB at 3,500.

The next table gives the core's time for a Reserve and its Release, as medians of three
runs of `go test -bench Reserve ./internal/core/edge`, with the six cases run side by side.

| Request | 15,000 live | 1.5 million live |
| --- | --- | --- |
| Plain | 2.6 µs | 2.9 µs |
| In a shared group; in a group of its own | 3.5; 3.8 µs | 3.3; 4.8 µs |

## While something else happens

`go run ./benchmarks/edge -binary headroom stalls` times unary Reserves, each with its Release, on an edge that has one core and is also a steward's member. The aim is a p99 within 5 ms, and no answer
over 25 ms. A bare sync's p99 was 0.5 to 3.4 ms. Times are in ms, from three runs on a quiet 32-core virtual machine, and from one run of f8b4096. Only the second and third rows were run after cadb773's last change to the collector.

| Event | p99 at 250 a second | At 6,000 | Longest answer | p99 at f8b4096 |
| --- | --- | --- | --- | --- |
| A cut, with 10 channels over 4,000 paths | 2.6 to 3.3 | 3.4 to **12** | 25 | 231; 9,962 |
| The same over 9,000 paths | 3.4 to **13** | 3.5 to **8.6** | **28** | 51,380; unfinished |
| Classes are added to the 4,000 paths | **5.4 to 6.2** | **8.6 to 11** | **26** | 3,539; 3,752 |
| 700,000 groups | 1.3 to 1.5 | 1.9 to 2.0 | 12 | 1.3; 19 |
| A late backup is merged, with 1.5 million live | **7.1 to 16** | **9.8 to 56** | **71** | 1,507; 1,090 |
| 1.5 million restored reservations are kept | 3.1 to **5.5** | **6.0 to 8.2** | **29** | 285; 500 |
| `token add`, with 1,000 edges of which 997 are down, and no steward machines | **28 to 110** | **8.0 to 39** | **130** | 49; 91 |
| One JSON reader of `List` | 1.8 to 3.2 | 2.0 to 2.3 | 6 | 28; 32 |
| 64 JSON watchers | 1.8 to 2.3 | 3.2 to 4.3 | **26** | 14; 2,736 |
| A cut of a million | 2.1 to 2.6 | 2.4 to 3.0 | 12 | 8.8; 12 |
| A million expire together | 2.0 to 2.8 | 2.5 to 3.8 | 13 | 8.2; 14 |
| 4,000 links with 8 classes | 1.4 to 1.7 | 2.0 to 3.3 | **36** | 2.6; 3.7 |

A cut moves 90,000 reservations in 2 s and a million in 5 s. When classes are added, requests are told that quota is on its way until the new limits have theirs, which met up to 68 requests at 6,000 a second.
