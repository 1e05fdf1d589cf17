# The figures before they were measured again for 0.9.0

This was the manual's page until [most of it was measured again](figures-of-0.9.0.md). It is kept for the figures that were not, each of which names its build. Its present tense means that build.

[Benchmarking](../docs/internals/benchmarking.md) defines the measures, and the [glossary](../docs/reference/glossary.md) the other words. A figure in bold misses its aim.
Each figure names the build that it was last measured on. **Those of the earlier releases cadb773, 36f29d99 and 0.7.0 have not been measured again since. Later releases send and sync more, and are slower.** *Before tenants* means a build of 0.7.0 with feature version 5.
The [journal](README.md) has the causes, the other runs and the comparisons between releases.

## On one machine

Each range is of three runs on a quiet 32-core AMD EPYC virtual machine, whose nodes share one disk. The first two rows are [of 0.9.0](the-second-check-of-0.9.0.md), and the others [of 0.8.0](what-0.8.0-costs.md).

| Measure | Result | Command |
| --- | --- | --- |
| p99 of 12 edges in a surge | 3.3 to 3.5 ms | `headroom bench --scenario stadium` |
| The median edge's part of a core in that run | 15% to 16% | The same |
| p99 of one edge, at 250 and 6,000 Reserves a second | 1.5 to 1.6 ms; 2.6 to 4.5 | `go run ./benchmarks/edge -binary headroom -transport grpc top` |
| The same on a trusted disk | 2.2 to 2.5 ms; 4.0 to 4.1 | The same with `-trust` |

## False rejects, simulated

*cadb773.* These are first decisions, in rejects a million, with no faults, and 10 ms for a refill. The policy was tuned on other seeds. The [seer](../docs/concepts/false-rejects.md#other-policies) knows the coming demand and has no delay.
Each scenario is one run of `headroom sim --scenario NAME --edges 400` with `--seed 11`, and one with 12. The grid's figures are means over [its cells](../docs/concepts/false-rejects.md#the-grid), with `-seed 2`.

| Workload | False rejects | Seer | Requests that wait, with `wait` |
| --- | --- | --- | --- |
| `evening` | 1,839; 1,875 | 940; 1,891 | **1.4%; 1.1%** |
| `kickoff` | 2,667; 2,770 | 2,669; 2,198 | **2.1%; 1.6%** |
| `backbone` | 10,379; 6,058 | 8,501; 4,462 | **3.7%; 2.5%** |
| `rings` | 10,307; 2,914 | 11,880; 2,855 | **3.2%; 1.3%** |
| `longtail` | 6,914; 979 | 6,177; 489 | **2.3%**; 0.9% |
| `calls` | 700; 2,588 | 346; 1,719 | **1.1%; 1.8%** |
| The Topology Zoo's Uninett 2010 map | 2,754 | 1,637 | |
| The grid | **36,284** | 25,400 | 14.5% |
| Its half that was not tuned on | **30,119** | 22,358 | |

- Links that are not thin have at most 2.4 a million in the scenarios, and 0.3 in 15 s of `evening` and of `backbone` at 1,000 edges (an earlier build). The aim is 10. The grid has **57**.
- The grid has **21%** fewer than the better of the two releases before, where the aim is a third, and **four** cells are over a tenth worse. Of the 21 lone links that the seer keeps past 95%, the policy keeps **19**.
- After a `wait` of 200 ms, eleven of the twelve runs have no false reject, and one has **9** in all. The aim is none, with under 1% of requests waiting.
- The scenarios carry 99.5% to 99.8% of the ideal broker's bandwidth, and the aim is 99%. Each of the grid's 48 lone links carries at least 96.5% if callers keep their retries or wait.
  If they do not, **12** carry under the aim of 95%, and the worst **78%**. The seer has 9 under it.
- After one retry, the worst edge's odds are 2.5 to **5.7** points below the ideal broker's, and with `wait` 3.1 to **7.1**. The aim is 5. The [journal](figures-at-36f29d99.md#false-rejects-simulated) has more.

*36f29d99.* The scenarios were [within about 2%](policy-fixes-measured.md) of these figures, and sent **1.2 to 2.5** background messages a request. The aim is 0.5.

### What callers can do

*78766e48.* These are the false rejects a million that [callers see](../docs/concepts/false-rejects.md#what-callers-can-do), in one run each of `headroom sim --scenario NAME --edges 400 --duration 6s --seed 9071`. A run has 250,000 to 300,000 requests, so one reject is 4 a million.
Only the wait's margin was tuned on that seed, in `evening`.

| Workload | Plain callers | `--hint 30ms` | `--topology-wait 50ms`; the requests that wait | `--lowest 2Mbps`; the streams that start low |
| --- | --- | --- | --- | --- |
| `evening` | 9,051 | **34** | 21; **1.32%** | **579**; 7.3% |
| `kickoff` | 6,289 | 0 | 4; **0.99%** | 246; 8.6% |
| `backbone` | 5,454 | 0 | 0; **0.92%** | **1,239**; 7.8% |
| `rings` | 3,203 | 0 | 0; 0.41% | 225; 6.9% |
| `longtail` | 5,213 | 0 | 0; **0.91%** | 308; 6.2% |
| `calls` | 582 | 0 | 0; 0.10% | 41; 3.6% |
| Their mean | 4,965 | 6 | 4; **0.78%** | 440; 6.7% |
| The aim | | 30 | 30; 0.5% | 500 |
| `evening --faults`, with 100 edges for 30 s | 11,233 | 3,869 | 3,823; 1.85% | 3,502; 7.4% |

- Plain callers' first decisions are as they were: one run of `evening` at 200 edges had the same 397 false rejects before and after.
- The last row also has `--hold 16s --rate 6000 --seed 9072`. Two thirds of what remains there are on two edges' own links, while those catch up. None of the three ways helps an edge that can get no quota.
- A request that would be falsely rejected has to wait, so the share that waits [cannot be much below](a-selective-wait.md#the-aim-that-cannot-be-met) the plain callers' rate.
- About two thirds of the streams that start low are raised by their first repeat, in 11 ms at the median.
- Hints that come a steady 300 ms ahead, or of which half are false, keep nearly all of the gain. Leads that vary from 30 to 600 ms leave **7% to 8%** of the false rejects, on three seeds. One caller's false hints change plain callers' by -1% to **+5%**, and by **+7%** in one run if they are huge. [The journal](hints.md#a-second-look) has those runs, at b344ab71.

*b344ab71.* The same command with `--seed 7313`, on which nothing was tuned, gives these. Seeds differ far more than builds do.

| Workload | Plain callers | `--hint 30ms` | `--topology-wait 50ms`; the requests that wait | `--lowest 2Mbps`; the streams that start low |
| --- | --- | --- | --- | --- |
| `evening` | 261 | 0 | 0; 0.04% | 0; 4.7% |
| `backbone` | 2,679 | 3 | 0; **0.58%** | 107; 6.4% |

A hint costs an edge's core about as much as a Reserve and its Release do together, and a quarter of that if it is ignored. `go test ./internal/core/edge -run '^$' -bench Hint` measures it.

On real processes, `headroom bench --scenario rings --edges 16 --rate 800 --hold 16s --duration 13s --seed 21` sends 7,293 requests. Six such clusters shared a 32-core virtual machine and its one disk, so an answer took 11 to 14 ms at the median, and 30 ms was short notice.
In six runs, plain callers had 95 to 111 false rejects. With hints they had **13 to 40** on the stream, 17 to 33 over unary gRPC and 22 to 37 over JSON. The topology's wait left 1 to 10, and the lowest option 1 to 8.
With `--faults --rate 400 --duration 30s --seed 22`, one run of each passed the judge. Of 9,178 requests, plain callers had 704 false rejects, and the three ways left **500**, **450** and **288**.

## On separate machines

*0.9.0, at 5fc8f97f.* Each of 479 one-core virtual machines ran one edge, its load generator and a network tunnel, with TLS and trusted disks, by `benchmarks/fleet/fleet.sh`. Twenty more, with four cores each, were the steward machines.
That is half of the target's 1,000 machines, and no more could be had. The workload is 20 s of `evening` with `--edges 479 --links 2500 --seed 22 --hold 32s --rate 120000`, which is the target's rate for each edge.
The builds ran twice, by turns. The bare server only reads, syncs and answers, under the same client and trace. Every run of Headroom passed the judge.

The machines' hosts were crowded, and took 30% of the core from the slowest tenth of them. An edge is *undisturbed* if its host took under 1%.

| | By default | With `trust_sync` | 0.8.0 | A bare server | Aim |
| --- | --- | --- | --- | --- | --- |
| Fleet p99, ms | **22; 30** | **23; 24** | 22; 28 | 6.4; 9.0 | 5 |
| The median edge's p99, ms | **6.1; 7.2** | **5.0; 5.9** | 7.2; 7.8 | 2.8; 3.2 | 5 |
| That over the bare server's | **2.2; 2.2** | **1.8; 1.8** | 2.6; 2.4 | | 1.25 |
| The median undisturbed edge's p99, ms | 3.7; 3.7 | 3.4; 3.2 | 4.2; 4.2 | 1.6; 1.7 | 5 |
| Undisturbed edges over 5 ms | **27 of 136; 15 of 96** | **26 of 177; 12 of 103** | 36 of 137; 43 of 128 | 0 of 180; 0 of 144 | None |
| False rejects a million | 617; 855 | 562; 576 | 605; 650 | | |
| The same after one retry | 1.3; 1.7 | 1.7; 8.5 | 0.9; 0 | | |
| The longest refill, at most, ms | **609; 1,024** | **362; 512** | 304; 512 | | 300 |
| The median edge's part of its core | 21%; 20% | 19%; 19% | 28%; 28% | | |
| An edge's memory in MiB: median, most | 57, **95** | 57, **91** | 49, 84 | | 64 |
| Background messages a request | **3.3; 3.2** | **3.4; 3.3** | 3.3; 3.2 | | 0.5 |

The same machines carried 250,000 and 500,000 reserves a second with no wrong answer and no failed call. The median edge's p99 was then **9.5** and **21** ms, and at the higher rate the three busiest edges fell up to **1.6 s** behind.

In a run with an outage at the peak, a tenth of the edges and a steward machine were killed, and one more edge was cut off. No call failed at a healthy edge, and the survivors' p99 did not rise. The edge that was cut off had a p99 of **6.1** ms.
The journal shows [where the time goes](where-the-time-goes.md). Half of the distance from the bare server is the two copies of each frame, whose packets cost these machines far more than a network card would.

**The last run on 1,000 machines was of f8b4096. It missed by far,** with a fleet p99 of 18 ms, on machines whose bare sync took 3 to 5 ms.

*0.9.0.* On one machine, the [independent fault check](../verify/audit/README.md) measures a p99 of 2.3 ms in its one trial that runs alone.
On nine busy one-core machines that also host the stewards, its two loads on an earlier release had a p99 of **22 and 109** ms.

`go run ./benchmarks/planchange` runs one edge and one steward machine under a whole fleet's plan. A change takes the edge 0.4 ms at 1,000 edges, and 1.4 to 3.3 ms (once **12**) at 10,000.
Its heap is 5.8 and 11.6 MiB, so it **still grows** with the fleet. What breaks next is the steward that orders changes, whose members take up to 150 ms over one at 10,000 edges.

## Steward machines

*0.7.0, before tenants.* In `benchmarks/busiest -scenario evening -edges 200`, a two-core steward machine sends 4,500 messages a second over loopback with 83% to 84% of a core, and a refill's p99 is 13 ms. It had [three runs](what-the-rebuild-costs.md#a-steward-machine-and-failover).

*cadb773.* On virtual machines whose network is a tunnel, two cores send at most about 5,000 a second, with refills of 14 to 33 ms at p90. Four cores send about 6,700, with 18 to 23 ms.

In the simulator's `evening` with 1,000 nodes and 250,000 reserves a second, the median of 40 machines sends 3,500 messages a second, and the busiest 9,900. 36f29d99 sends about a third more for rebalancing.
The median edge has 19 connections beside 25 machines, and 29 beside 40.

## What a fault costs

*0.7.0.* These are the seconds from the processes' start until every edge is ready, on trusted disks, under load and with no command. The aim is 3, and no session was lost.
Each case ran [three times](doors-on-a-quiet-machine.md) on one quiet 32-core AMD EPYC virtual machine, and a power loss was `headroom fault power-off`.

| Who loses power | 9 edges, links 90% full, with steward machines or without | 30 edges |
| --- | --- | --- |
| One edge | 0.18 to 0.33 | 0.13 to 0.16 |
| A region, whose network dies first | 0.16 to 0.31 | 0.22 to 0.39 |
| The whole fleet | 0.24 to 0.38 | 0.37 to 0.55 |

The first column is from `go test ./verify/e2e -run FullLinks -v`, and the second from `go run ./benchmarks/recovery -edges 30 -rounds 1`.

*0.7.0, before tenants.* `go run ./benchmarks/recovery/outages` simulates 24 edges in three regions for 11 minutes, each with about 3,750 sessions, on links 90% full. Each figure is one run at commit 086c625a, and every run passed the judge.

| Event | False rejects, with hour-long ttls | Sessions that lapse, with 90 s ttls | Full service |
| --- | --- | --- | --- |
| A planned move, or a dead disk that was not trusted, replaced after a clean stop | 0 | 0 | At once |
| A crash while cut off, or a restart of every process | 0 | 0 | At once |
| An edge or the whole fleet loses power, with trusted disks | 0 | 0 | At once |
| A machine is destroyed, and `fence end` comes 80 s later | 620 | 2,354 | 0.02 s after the command |
| An untrusted disk loses power, and nobody acts | **5,978** | **3,063** | Not within the run |
| A region of untrusted disks does, and nobody acts | **34,902** | **18,530** | Not within the run |
| An edge is cut off for an hour, in a longer run | 21 | 0 | Throughout |

**A dark edge under `short_ttl`.** *4e45ddc5.* In the audit's `dark-cabinets`, where `short_ttl + lease` is 10 s, others had 96.6% of what its long reservations left after 11.1 to 11.6 s. The aim is 95% within 15 s.
In `rings` and `backbone` with `--edges 150 --duration 15s --seed 12`, where every reservation is long, a later build's `--short-ttl 2m` adds 1.8% and 1.4% to all messages, and 2.9% at most to Raft's. False rejects stay within one of their number, but those on links that are not thin rise from none to 5 and 1.
The aim is under 3%. With 30 edges, all messages rise by up to 2.0%, and Raft's by up to **19%**. The [journal](a-short-horizon.md#a-second-reading) has the runs.

**A dark region.** In the simulator, when a region that has reserved 22% of a link loses power, the others fill it to 90% to 94%, over six shapes and two seeds. The aim is 85%.
The [journal](dark-regions.md) has the method, and what this costs a cut-off edge and a surge.

**Elections.** With 50,000 links, a steward machine's crash cost one election for each steward that it led, in three runs of three. That is `unshare -rn benchmarks/elections/elections.py ./headroom --links 50000 --busy`,
with 40 edges and five machines that each have half of a core. A leader that falls silent is waited for 150 to 600 ms, by the steward's size, or up to 5 s if it had a backlog.

**Failover.** In 0.7.0's runs of 30 edges above, refills resumed 138 to 234 ms after a steward's leader stopped cleanly, 20 to 27 after it was killed, and **349 to 365** after it was paused. The aim is 300.

*cadb773.* On steward machines, refills resume within 300 ms of the death of a leader's process. If its machine falls silent, the independent fault check's slowest refills take **468 to 833** ms, where the aim is 300.
Without steward machines it takes up to a second.

**Going on alone.** *0.9.0.* In the audit's `alone`, a trusted edge that loses power while cut off admits, renews and releases 2.1 s after its start. The aim is 3 s.

**Chaos.** *0.9.0.* **5 of 30,000** fresh seeds failed, and the aim is none. None overbooked a link. Two were faults of a checker, and three have no known cause. [The journal](the-second-check-of-0.9.0.md) has each.

## A standby

*0.9.0.* `go run ./verify/doors/pair/takeovers -binary headroom` gives a paired edge and a lone edge 6,000 reserves a second each, through the Go client's stream. All processes share one 32-core AMD EPYC virtual machine, its disk and its loopback.
The time to service is the longest gap between two admits. [The journal](following-the-leader.md) has every run.

| The leader's fault | Time to service: median, longest | Aim |
| --- | --- | --- |
| A crash | 44, 75 ms | 100 ms |
| A crash, with its disk lost | 43, **132** ms | 100 ms |
| A clean stop | 37, 91 ms, and no call was refused | No refusal |
| A pause | 600, 644 ms | 700 ms |
| A cut | 613, 636 ms | 700 ms |
| A power loss | 585, 648 ms | 700 ms |

Those are of 200 takeovers on four cores of a busy machine, in which none of 5.3 million admits or their events was lost. A takeover takes longer at a larger edge: with a million reservations [a crash cost](standby.md#a-large-book) **214** and **251** ms.

The answers below were timed on a quiet one, with `-takeovers 0`, in three runs for each row. The aims are 5 ms, and 1.5 times the lone edge's p99. [The journal](where-a-paired-answer-waits.md) says where the time goes, and has more runs, of which the slowest on a quiet machine took 4.98 ms.

| Reserves a second; disks | Paired p50 | Paired p99 | Lone p99 | Ratio |
| --- | --- | --- | --- | --- |
| 6,000; not trusted | 1.8 to 2.0 ms | 3.6 to 3.9 ms | 2.9 to 3.4 ms | 1.16 to 1.25 |
| 6,000; trusted | 2.2 to 2.3 ms | 3.9 to 4.5 ms | 3.3 to 3.7 ms | 1.18 to 1.20 |
| 250; not trusted | 1.1 to 1.3 ms | 2.1 to 2.5 ms | 2.0 to 2.7 ms | 0.91 to 1.06 |

In the simulator's `faults` at 400 edges, a standby at every edge took false rejects from 1,104 to 7, in one run of each. Chaos ran about 25,000 fresh seeds with pairs while their faults were being fixed. About 3,000 of them were on the last build, 3e333d30, and none of those failed.
[The journal](checking-the-standby.md) has the method and each cause.

## Operators' commands and upgrades

*0.7.0, before tenants.* Each is a single run on a busy 32-core virtual machine.

| What | Cost | Method |
| --- | --- | --- |
| `status` at an edge of 10,000 whose peers are all silent | Its peak memory goes from 111 to 113 MiB, and it answers in 6.7 s. | [Journal](bounded-status.md) |
| Converting a folder from before 0.7.0, whose own log has a million reservations | 5 to 7 s. It takes 430 MB with `GOMEMLIMIT=300MiB`, and took 680 MB in a run without. | [Journal](migration.md) |

*0.7.0.* These are medians of three runs of `benchmarks/commands`, with three threads on an overloaded 32-core machine. The fleet has 10,000 edges with 30 paths each. The [journal](commands-at-scale.md) has the ranges.

| Command | CPU, s | Peak MiB | With 42 paths, in one run |
| --- | --- | --- | --- |
| `route` | 5.9 | 185 | 256 |
| `topology` | 3.8 | 187 | 250 |
| `init` | 15.6 | 262 | 449 |
| `apply` | 9.7 | 328 | 500 |
| `list` of 1.5 million reservations; with `--json` | 6.5; 21 | 62; 60 | |

With 400 real edges and 2,000 links on one machine of 32 cores, a cut that changes every edge's paths reaches them all in 0.53 to 0.98 s, and its repair in 0.82 to 1.36 s. The aim is 1 s. All 285,000 reservations have moved within 1.0 to 2.5 s. `outage rank` takes about 2 s.
The command is `go run ./benchmarks/reroute -standing 900`, and these are six cuts and six repairs. The [journal](outages.md#at-400-real-edges) says where the time goes.

Founding 9,000 edges in 3,000 regions without steward machines takes 52 s. A search by owner takes an edge 0.2 ms for each million reservations.
With 256 callers, the Go client's [plain calls](shared-calls.md) take 20 µs for a Reserve and its Release. That is **four** times a `Stream`'s, and the aim is three.

## One edge on one core

*0.9.0.* This is the processor time for a Reserve and its Release, [beside a floor](../docs/internals/benchmarking.md#one-edge-beside-a-floor). Each figure is the median of three runs on a busy Xeon virtual machine, so trust only the ratios.
The [journal](crowds-at-the-door.md) has every run.

| Way in | Saturated, µs | Over the floor's | Aim | The same with six renewals between | At 250 a second, over the floor's (aim 1.6) | Saturated, over 0.8.0's |
| --- | --- | --- | --- | --- | --- | --- |
| Batch stream | 14 | **7.1** | 4 | **6.6** | **3.0** | 1.06 |
| Unary gRPC | 40 | **4.4** | 3 | **4.6** | **3.2** | 0.90 |
| JSON over HTTP/2 | 79 | **2.8** | 1.5 | **2.9** | **3.0** | 1.02 |
| JSON over HTTP/1.1 | 101 | **2.8** | 2 | **3.0** | **3.4** | 1.07 |

The stream's saturated figures without renewals are from later runs, in which 0.8.0 took 6.6 times the floor's. A [profile-guided build](crowds-at-the-door.md#why-the-stream-grew-dearer) takes 4% to 8% less of a saturated core.

A central broker on Valkey takes **4.1** times the edge's processor time in batches, and **2.2** times singly. The aim is 6. With renewals it takes 2.2 and 1.5 times.

At 6,000 a second with TLS, on a quiet machine, the p99 is 4.4 to 4.6 ms by unary gRPC, **5.9 to 6.2** in JSON over HTTP/2, and **10 to 15** over HTTP/1.1, in [three runs](grpc-go-again.md#again-with-one-journal-for-each-node).

`benchmarks/edge crowds` times a caller who makes 250 Reserves a second beside other connections. These are three runs on a quiet machine, of a build that lacked the last fixes for crowds.

| Beside | p99, ms | The edge's memory, MiB |
| --- | --- | --- |
| 7,500 callers with a connection each, who make 1,000 calls a second in all | 4.6 to **11** | 355 to 386 |
| A storm of new TLS connections, of which it takes 800 to 1,000 a second | **6.2 to 13** | 99 to 108 |

*0.7.0.* By the core's `BenchmarkTenants`, deciding a pair takes 2.9 µs for the default tenant, 3.8 for a listed one, 4.2 with `owner_limit`, and 7.1 with both limits and groups.
By `BenchmarkAtomic`, an atomic batch of 1,000 Reserves and one of their Releases take 3.3 ms together, and at worst **7.1**.

*cadb773.* `go run ./benchmarks/edge -binary headroom top` finds the most reserves a second that keep p99 within 5 ms, among the `-rates` that it is given. These are three runs
on a quiet 32-core virtual machine, with 200,000 standing reservations and no TLS. A central broker on Valkey 9.1 ran before each. The [journal](edge-against-f8b4096.md) has the commands and every step.

| Way in | Headroom | Valkey |
| --- | --- | --- |
| Batch stream | 62,500, and once 100,000 after two lower rates missed | 10,000 to 12,500 |
| Unary gRPC | 20,000 | 5,000 to 7,500 |
| JSON over HTTP/1.1 | 5,000 | |

Expect lower top rates from 0.7.0's stream and gRPC. 36f29d99's stream [already had](what-the-fixes-cost-an-edge.md) a p99 of 3.7 to **7.3** ms at 62,500.

*0.7.0, before tenants.* These are three runs of `benchmarks/edge top` on a stream, with `-trust` and without, on such a machine. A trusted disk now takes a [second sync](two-syncs-again.md), which these figures lack.
The [journal](what-the-rebuild-costs.md) has the commands and every run.

| | Result | Aim |
| --- | --- | --- |
| A trusted disk's median answer over an untrusted one's, at 250 a second | 1.01 to 1.04 | 1.1 |
| The same at 6,000 | 0.91; 1.04; **1.21** | 1.1 |
| A trusted disk's p99 at either rate; its p99.9, ms | 1.2 to 3.0; 1.7 to 5.4 | 5 at p99 |
| An untrusted disk's p99, ms | 1.1 to 2.8 | 5 |
| The core's use at 250 a second | 12% to 14% | |
| Memory at 6,000 a second, MiB | 63 to **66** | 64 |

### Ensure

`bin/edge -binary bin/headroom -plain -transport stream,grpc,json -mixes pairs,ensures,renewals,repeats -window 1500ms beside` saturates one edge. These are the µs of its core for two calls, in three runs.

| Way in | Admit and release: `Reserve` | `Ensure` | With six renewals between: `Extend` | `Ensure` |
| --- | --- | --- | --- | --- |
| Batch stream | 9.7 to 11.1 | **12.7 to 14.0** | 9.4 to 11.9 | **12.2 to 15.6** |
| Unary gRPC | 32 to 40 | 36 to 38 | 33 to 34 | 34 to 36 |
| JSON over HTTP/1.1 | 89 to 97 | 86 to 104 | 90 to 95 | 91 to 108 |

In the core alone, with 15,000 live, a renewal takes 1.8 to 2.1 µs by `Extend` and 1.9 to 2.5 by `Ensure`. A change of channel takes 4.0 to 5.0 µs by `Modify`, and 5.3 to 5.7 by `Ensure`, which also renews. `go test -bench Renew ./internal/core/edge` measures that.

### The clients

`go test ./verify/doors/clients -run TestTimes -times 1500 -v` makes one call at a time through each [client](../docs/coding/clients.md), on loopback, beside no other reservation and beside 15,000 on uneven channels.
A renewal is a plain `ensure`, timed from outside the box's process. A change of channel is from a session's `trying` to its `playing`. Each includes the edge's sync.
The ranges are of three runs on a 32-core virtual machine, in the first of which the host took its cores away often.

| Client | Renewal: median, ms | p99 | Change of channel: median, ms | p99 |
| --- | --- | --- | --- | --- |
| Go | 0.8 to 1.9 | 1.4 to 6.4 | 0.6 to 2.2 | 1.2 to 7.5 |
| Python | 1.0 to 2.6 | 1.8 to 8.1 | 1.5 to 3.2 | 2.6 to 7.6 |
| TypeScript | 1.2 to 2.0 | 4.2 to 6.4 | 1.1 to 2.0 | 3.1 to 6.7 |

## While something else happens

*0.7.0, before tenants.* These are three runs of `benchmarks/edge -rates 1355 -only quiet,fence-end stalls` on a quiet 32-core virtual machine. The aim is a p99 within 5 ms.

| Event | p99, ms | Longest answer |
| --- | --- | --- |
| None | 1.6 to 1.8 | 5 |
| A fence ends over 1.5 million reservations | 3.4 to 4.4 | 9 |

*0.7.0.* With `-only backlog-restored`, an edge has an hour of events, which take 915 MB. In three runs it served 2.9 to 3.7 s after a crash, and 12.7 to 14.1 s after a lost disk. Before tenants, the latter took 9.6 to 11.5.
A reader then takes the hour in 53 s, beside admits with a p99 of 2.9 to 3.7 ms and a longest answer of 20. The seconds in which the events come back were timed apart only before tenants, at **5.9 to 6.8** ms.

*cadb773.* `go run ./benchmarks/edge -binary headroom stalls` ran three times on such a machine, at 250 and at 6,000 unary Reserves a second, on an edge that has one core and is also a steward's member.
No answer should take over 25 ms. The [journal](figures-at-36f29d99.md) has each event's row.

| Event | p99, ms | Longest answer |
| --- | --- | --- |
| A million reservations expire or are moved by a cut; 700,000 groups; a JSON reader of `List` | 1.3 to 3.8 | 13 |
| 64 JSON watchers; 4,000 links with 8 classes | 1.4 to 4.3 | **36** |
| A cut with 10 channels over 4,000 or 9,000 paths; classes are added to the 4,000 | 2.6 to **13** | **28** |
| `token add`, with 1,000 edges of which 997 are down, and no steward machines | **8 to 110** | **130** |

A cut moves 90,000 reservations in 2 s, and a million in 5 s.

## Tenants, gateway, Rx and export

*0.7.0.* Each range is of three runs over loopback, on a quiet 32-core AMD EPYC virtual machine. The [journal](doors-on-a-quiet-machine.md) has every run.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/{edge,gateway,rx,export}
```

### A quiet tenant beside a flood

In `bin/edge -binary $PWD/bin/headroom -core 3 -window 4s tenants`, it sends 500 reserves a second to an edge with one core. None of its calls failed. **19 of the 33 flooded runs missed** the aim of 5 ms.

| Another tenant's flood | p99, ms |
| --- | --- |
| None | 2.1 to 2.5 |
| 1,000 gRPC connections; 500 readers of pages; 1,000 slow senders and readers | 2.1 to 4.4 |
| Batches of 1,000, in gRPC or JSON; atomic batches of 128 | 4.5 to **5.7** |
| 4,000 calls on 4 connections; 8,000 calls that wait; 300 watchers | **5.3 to 6.5** |
| 5,000 HTTP/1.1 connections; 300 streams | **5.2 to 9.2** |

A round of its calls on a new connection takes 0.4 s beside the 5,000 connections, and 6 to 22 ms otherwise.

### A gateway

`bin/gateway -binary bin/headroom -seconds 2 -phases grpc:2000,stream:50000,...` runs 12 edges with their logs in memory, and a gateway with four threads. Each reserve is also released.
For TLS on both hops, give a `-host` off loopback. The aims are to add under 0.5 ms at p99, and to carry 50,000 reserves a second.

| Way in | Reserves a second | Added at p99, ms | With TLS | CPU without TLS, µs a call |
| --- | --- | --- | --- | --- |
| Unary gRPC | 2,000 | 0.38 to 0.50 | 0.48 to **0.63** | 165 to 175 |
| | 20,000 | 0.33 to **0.89** | 0.19 to **0.65** | 59 to 61 |
| | 50,000, of which the worst run carried **46,234** | **4.3 to 18** | **15 to 52** | 36 to 38 |
| Batch stream | 2,000 | 0.28 to 0.43 | 0.35 to 0.44 | 126 to 134 |
| | 50,000 | 0.39 to **0.70** | **0.62 to 0.90** | 18 to 19 |
| JSON over HTTP/1.1 | 2,000 | 0.37 to 0.50 | -0.49 to 0.36 | 194 to 201 |
| The gate, with new viewers | 2,000 | **0.83 to 1.25** | Not measured | 267 to 304 |

Four cores carried all 50,000 unary reserves in **four of nine** runs, counting three later ones, of which the worst carried **42,527**. Use a stream for that much. The gate's row is of six runs on another day, when JSON added 0.44 to 0.80 ms. With a `ttl` of over 50 s it makes three calls for a new viewer, and added 3.5 to 3.8 ms.

### Rx

`bin/rx -binary $PWD/bin/headroom -for 15s calls` uses one connection, four edges and a gateway with four threads. It carries the aim of 5,000 calls a second, with a p99 of 8.4 to 9.2 ms and 0.49 ms of the gateway's CPU for each.
With `-rate 10000 -for 5s`, the p99 is 16 to 20 ms.

### An export

In `bin/export -binary bin/headroom -targets lines,batches,nats -duration 6s`, 16 edges make 100,000 events a second, and the aim is to keep up. The last row is `-targets webhook -duration 2s`.

| Target | Keeps up | Events a second from a backlog | CPU, µs an event |
| --- | --- | --- | --- |
| Lines | Yes | 888,000 to 1,031,000 | 7.4 to 7.8 |
| A webhook with `--batch 1000` | Yes | 1,368,000 to 1,553,000 | 8.1 to 8.5 |
| One JetStream stream of nats-server 2.9.10, on four cores of a busy machine, with `-duration 3s` | Yes, up to 1.5 s behind | 116,000. With 64 edges it is 84,000, and with one edge 81,000. | 9.3 |
| A webhook with one event a request | **No** | **27,000 to 28,000** | 176 to 179 |

### The planner's dashboard

Prometheus 2.42 was given made-up series for 400 edges and 2,000 links, with 16 sets of labels at each edge, and 200 links that refuse for four hours each day. This is one run on four cores of a busy machine.

| What | Time |
| --- | --- |
| All twelve queries, over a week | 0.9 s, of which the slowest takes 0.5 s |
| The recording rules, once a minute, at one scrape a minute | 1.2 s |

### A storm of rejections

In `bin/refusals -binary bin/headroom -duration 4s -export`, one edge rejects 50,000 requests a second while another caller is admitted 500 times a second. Each caller has one call under way, and times it from when it is sent. The ranges are of three runs on a 32-core virtual machine. In brackets is a fourth, in which the machine had to wait for its processors.

| The rejected ids | The admits' p99, ms | With `export --rejections` | The export |
| --- | --- | --- | --- |
| The same 1,000 again and again | 2.1 to 3.4 (7.2) | 2.6 to 3.4 (3.5) | It has each once. |
| All new | 3.2 to 3.9 (5.0) | **3.9 to 4.3** (5.6) | It has each once. |
