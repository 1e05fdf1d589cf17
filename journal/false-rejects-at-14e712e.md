# False rejects at 14e712e

These are the published figures of that release, on the scenarios that have 4 thin links in 2,000. [Real maps](real-maps.md) has what came after.

## Targets

In the simulator, at full size and a 10 ms refill.

| Measure | Target | Result |
| --- | --- | --- |
| Settled false rejects, links that are not thin | At most 10 a million | **Met.** None in 15 scenarios or on uninett2010. `contend` and `sizes` have one each, under 1 a million. |
| False rejects over the whole run | At most 0.1% | **Met in all 17.** `faults` is nearest, at 0.055%, just after restarts or behind a fence. `slow` has 0.052%. **Missed on uninett2010,** with 0.32%; its instant floor has 0.27%, and the seer 0.16%. |
| The same, against the best rival | At most half | **Met in 15 of the 16** that rivals can run. On `slow`, pairwise has 40% of ours: it has no steward to be slow. On uninett2010 we have 53% of the token's, which sends 1.9 times the messages, and 33% of pairwise's. |
| Thin links | Within twice the instant floor | **Met** where the floor has any: 1.2 times on uninett2010, 0.1 times on `sizes`. Elsewhere it has none, and we have at most two a run. |
| One retry on thin links | 99.9% succeed | **Missed by one,** in `sizes`: 306 of 307. |
| Stadium ramp | None on the hot edge | **Met,** at 2 and 40 ms too, and with `--outage`, which kills a tenth of the edges at the peak. |
| A 20x step, a mass release, a path waking | Settled within 1 s | **Met:** 0, 0.03 and 0.02 s. Behind a slow steward, the step takes 0.4 s, and 2.2 s in one run. |
| Against the ideal broker | Rejects within 1 point; 99% carried | **Met,** but for rejects in two. `faults` has 2.0 points more: it sends 2.6% of its requests to edges that are down, and the ideal broker never is. `overload` has 1.1 fewer. At least 99.6% is carried. |
| A newly hot edge on a full link | Odds within 5 points, within 5 s | **Met.** In `contend`'s fifth second it gets 55% and the others 52%; the ideal gives 55% and 54%. The first second is within 2 points. |
| Chatter | 0.5 messages a request; none idle; bounded | **Met:** 0.09 to 0.22, and 0.19 in `overload`. In `idle`, none follows the second in which demand stops. uninett2010 takes 1.13, since nearly every request on a thin link moves quota. |
| Oscillation | Flapping does not make it grow | **Met.** `flap` moves 0.50 of the bandwidth admitted; `step`, with a like link, 0.45, and `steady` 0.68. |

## Results

Every scenario has 400 edges, 2,000 links, 50,000 reserves a second before any surge, and about 6 million standing reservations.
The figures are from seed 202, which was not used in tuning: the unchanged rivals' from commit 146e177, and ours from 2c35224. Those at 2 and 40 ms are from
f6a6bdc, which has the same policy, except for `faults` and uninett2010. uninett2010 is a real map of 74 nodes with generated
traffic, which is not in this repository; its trace was used in tuning. The simulator's figures do not depend on the machine.

```sh
headroom sim --scenario steady --edges 400 --seed 202 --refill 10ms --policy stewards
```

A run takes about two minutes and a few GB of memory. Add `--json` for every figure, or `--report FILE` for plots.

The last five columns are at 10 ms. "Carried" is bandwidth over time as a share of the ideal broker's. Standing reservations are most of that;
counting only new ones, it is 98.6% to 99.4%, and 97.0% in `sizes` and 97.8% in `faults`. "Moved" is quota received and returned, over bandwidth admitted.

| Workload | Requests | False, 2 / 10 / 40 ms | Settled and not thin, 2 / 10 / 40 ms | Rejects above ideal, points | Carried | Rebalancing / Raft / backup messages a request | Busiest node, messages a second | Moved |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 1,497,795 | 0 / 0 / 0 | 0 / 0 / 0 | -0.04 | 99.93% | 0.14 / 0.25 / 0.44 | 1,003 | 0.68 |
| `stadium` | 1,045,286 | 0 / 0 / 0 | 0 / 0 / 0 | +0.02 | 99.92% | 0.13 / 0.23 / 0.42 | 980 | 0.92 |
| `shift` | 1,496,971 | 0 / 0 / 2 | 0 / 0 / 0 | +0.10 | 99.92% | 0.15 / 0.25 / 0.44 | 1,004 | 1.86 |
| `mesh` | 1,498,010 | 0 / 0 / 0 | 0 / 0 / 0 | -0.01 | 99.90% | 0.16 / 0.31 / 0.44 | 1,053 | 0.94 |
| `step` | 1,537,667 | 0 / 0 / 4 | 0 / 0 / 2 | +0.06 | 99.91% | 0.11 / 0.22 / 0.43 | 980 | 0.45 |
| `release` | 1,500,608 | 9 / 26 / 144 | 0 / 0 / 2 | -0.07 | 99.88% | 0.14 / 0.22 / 0.44 | 1,429 | 0.55 |
| `wake` | 1,539,874 | 0 / 20 / 128 | 0 / 0 / 1 | +0.07 | 99.92% | 0.12 / 0.22 / 0.42 | 981 | 0.51 |
| `contend` | 1,560,059 | 0 / 1 / 0 | 0 / 1 / 0 | +0.05 | 99.88% | 0.13 / 0.22 / 0.42 | 1,221 | 0.51 |
| `flap` | 1,500,223 | 1 / 0 / 10 | 0 / 0 / 0 | +0.03 | 99.91% | 0.12 / 0.23 / 0.44 | 975 | 0.50 |
| `bursts` | 1,499,937 | 4 / 19 / 533 | 0 / 0 / 2 | -0.27 | 99.87% | 0.15 / 0.20 / 0.44 | 1,231 | 1.26 |
| `chain` | 1,495,008 | 0 / 0 / 3 | 0 / 0 / 1 | +0.46 | 99.85% | 0.22 / 0.26 / 0.44 | 1,435 | 0.66 |
| `hub` | 2,395,888 | 0 / 0 / 0 | 0 / 0 / 0 | -0.74 | 99.92% | 0.21 / 0.26 / 0.27 | 1,162 | 1.48 |
| `slow` | 1,537,667 | 728 / 798 / 948 | 0 / 0 / 0 | +0.08 | 99.90% | 0.16 / 0.21 / 0.43 | 1,735 | 0.48 |
| `overload` | 2,967,972 | 0 / 6 / 220 | 0 / 0 / 0 | -1.09 | 99.87% | 0.19 / 0.16 / 0.22 | 3,734 | 0.98 |
| `sizes` | 1,498,151 | 167 / 174 / 176 | 2 / 1 / 3 | -0.08 | 99.70% | 0.09 / 0.19 / 0.44 | 562 | 1.32 |
| `idle` | 499,022 | 0 / 0 / 0 | 0 / 0 / 0 | +0.44 | 99.92% | 0.12 / 0.39 / 0.45 | 419 | 1.19 |
| `faults` | 2,997,691 | 585 / 1,647 / 5,448 | 0 / 0 / 0 | +2.03 | 99.61% | 0.13 / 0.23 / 0.41 | 1,031 | 3.80 |
| uninett2010 | 40,307 | 102 / 129 / 190 | 0 / 0 / 0 | +0.27 | 99.38% | 1.13 / 1.86 / 1.46 | 448 | 1.97 |

### Against the rivals

False rejects in the whole run, with rebalancing messages a request in brackets. The rivals run on the same traces, network and judge.
They write nothing to disk and survive no fault.

| `--policy` | What it does |
| --- | --- |
| `stewards` | The shipped node, with Raft, logs and backups. `model` is its policy without them. |
| `token` | A token for each steward's links goes round their sharers without rest. At each stop the edge resets its slack to its part of what is free. |
| `pairwise`, `pairwise-eager` | An edge that runs low asks the sharer it believes richest, and backs off if that fails. The eager one asks sooner and backs off less. |
| `bands` | Stewards, with slack dealt by the root of each edge's demand and recalled from all when free capacity halves. |
| `static` | Each link is split evenly, once. |
| `floor` | Cannot be built. Before every request it deals all free capacity with no delay, busiest edge first, each getting its largest request. It knows both from the whole trace. With widely mixed sizes that is a poor way to deal. |
| `seer` | As `floor`, but it deals each step from one request size to the next, the most useful first. It has 66 false rejects on uninett2010. |
| `unheld` | `model`, holding no slack for retries. On the 1 Gbps link above it has 5.2% false rejects, and three in four of their retries fail. |

The judge fails `static` as a short run, since it cannot place all the standing reservations. So it does `token` in 10 runs and `bands` in one. Their links start emptier for it.

At 10 ms:

| Workload | Stewards | Token | Pairwise | Eager pairwise | Bands | Static | Instant floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | **0 (0.14)** | 28 (0.41) | 33 (0.19) | 43 (0.29) | 235 (0.28) | 391,471 | 0 |
| `stadium` | **0 (0.13)** | 3,215 (0.40) | 36 (0.20) | 31 (0.30) | 172 (0.28) | 310,967 | 0 |
| `shift` | **0 (0.15)** | 92 (0.41) | 45 (0.15) | 78 (0.22) | 263 (0.32) | 466,104 | 0 |
| `mesh` | **0 (0.16)** | 35 (0.46) | 50 (0.28) | 56 (0.41) | 283 (0.37) | 419,788 | 0 |
| `step` | **0 (0.11)** | 5,489 (0.41) | 116 (0.22) | 79 (0.34) | 562 (0.28) | 410,387 | 0 |
| `release` | **26 (0.14)** | 2,330 (0.42) | 1,271 (0.24) | 469 (0.39) | 527 (1.35) | 439,619 | 0 |
| `wake` | **20 (0.12)** | 6,573 (0.41) | 149 (0.21) | 483 (0.32) | 690 (0.27) | 403,208 | 0 |
| `contend` | **1 (0.13)** | 79 (0.40) | 56 (0.26) | 62 (0.41) | 366 (0.42) | 441,906 | 0 |
| `flap` | **0 (0.12)** | 1,953 (0.42) | 67 (0.22) | 66 (0.37) | 738 (0.29) | 376,206 | 0 |
| `bursts` | **19 (0.15)** | 3,999 (0.42) | 206 (0.14) | 193 (0.23) | 2,081 (0.32) | 428,286 | 0 |
| `chain` | **0 (0.22)** | 1,876 (0.43) | 63 (0.34) | 80 (0.53) | 470 (0.48) | 452,906 | 0 |
| `hub` | **0 (0.21)** | 34 (0.26) | 18 (0.18) | 23 (0.33) | 56 (0.88) | 945,415 | 0 |
| `slow` | **798 (0.16)** | 7,185 (0.34) | 323 (0.21) | 1,288 (0.32) | 2,597 (0.27) | 410,387 | 0 |
| `overload` | **6 (0.19)** | 624 (0.21) | 82 (0.16) | 141 (0.32) | 939 (3.03) | 780,449 | 0 |
| `sizes` | **174 (0.09)** | 561 (0.41) | 613 (0.16) | 573 (0.34) | 1,437 (0.10) | 166,162 | 2,561 |
| `idle` | **0 (0.12)** | 9 (1.23) | 12 (0.20) | 10 (0.28) | 42 (0.27) | 133,381 | 0 |
| uninett2010 | **129 (1.13)** | 245 (2.11) | 395 (0.49) | 426 (0.85) | 1,493 (0.54) | 18,804 | 107 |

At 2 ms:

| Workload | Stewards | Token | Pairwise | Eager pairwise | Bands |
| --- | --- | --- | --- | --- | --- |
| `steady` | **0 (0.14)** | 19 (2.40) | 34 (0.32) | 44 (0.47) | 233 (0.33) |
| `stadium` | **0 (0.14)** | 20 (2.34) | 26 (0.33) | 43 (0.48) | 176 (0.33) |
| `shift` | **0 (0.17)** | 22 (2.40) | 65 (0.26) | 93 (0.38) | 250 (0.43) |
| `mesh` | **0 (0.16)** | 25 (2.70) | 51 (0.45) | 61 (0.64) | 280 (0.42) |
| `step` | **0 (0.12)** | 67 (2.39) | 104 (0.35) | 94 (0.52) | 378 (0.30) |
| uninett2010 | **102 (1.04)** | 225 (12.40) | 367 (0.57) | 406 (0.98) | 1,522 (0.77) |

At 40 ms:

| Workload | Stewards | Token | Pairwise | Eager pairwise | Bands |
| --- | --- | --- | --- | --- | --- |
| `steady` | **0 (0.13)** | 115 (0.10) | 33 (0.11) | 49 (0.13) | 223 (0.19) |
| `stadium` | **0 (0.12)** | 12,598 (0.10) | 29 (0.11) | 41 (0.15) | 148 (0.20) |
| `shift` | **2 (0.13)** | 516 (0.10) | 71 (0.08) | 51 (0.09) | 289 (0.19) |
| `mesh` | **0 (0.15)** | 483 (0.11) | 61 (0.16) | 69 (0.21) | 274 (0.26) |
| `step` | **4 (0.12)** | 17,092 (0.10) | 23,946 (0.12) | 18,207 (0.16) | 1,466 (0.21) |
| uninett2010 | **190 (1.40)** | 412 (0.50) | 493 (0.39) | 607 (0.67) | 2,324 (0.38) |

### On real processes

One run each at commit 1f44336, with 12 edges and real syncs, on 3 cores of a virtual machine whose disk other jobs were using. Every run passed.
[Fleet and recovery](fleet-at-14e712e.md) has larger clusters, uninett2010 and faults.

```sh
headroom bench --scenario steady --edges 12 --seed 202
```

| Workload | Requests | False rejects | Rejects above ideal, points | Carried | Rebalancing messages a request |
| --- | --- | --- | --- | --- | --- |
| `steady` | 44,849 | 0 | -0.32 | 99.92% | 0.18 |
| `stadium` | 75,257 | 0 | -1.13 | 99.97% | 0.06 |
| `shift` | 44,833 | 0 | -0.09 | 99.92% | 0.22 |
| `mesh` | 44,801 | 0 | -0.34 | 99.96% | 0.22 |
| `step` | 46,018 | 0 | -0.10 | 99.95% | 0.16 |
| `contend` | 46,655 | 0 | -0.31 | 99.92% | 0.22 |

In the second half of `contend` the hot edge got 62% and the others 56%, against the ideal's 61% and 60%.
