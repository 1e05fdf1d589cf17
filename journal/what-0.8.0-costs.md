# What all the fixes of 0.8.0 cost

Each build ran three times, in turn with the other, on a quiet 32-core AMD EPYC virtual machine whose nodes share one disk. Every run is shown, in order.

| `bench --scenario stadium`, 12 edges | f3e7481d | f163c771 |
| --- | --- | --- |
| p50 of the fleet, ms | 1.01, 1.08, 1.09 | 2.38, 2.58, 2.61 |
| p99 | 2.03, 2.10, 2.08 | 4.74, **5.18, 5.15** |
| Edges over 5 ms | 0, 0, 0 | 0, **4, 6** |
| CPU of the whole run, s | 65, 69, 69 | 114, 118, 121 |
| The median edge's part of a core | 13%, 13%, 14% | 31%, 32%, 33% |
| Messages to and from backups, a request | 0.095 in each | 1.51, 1.48, 1.47 |
| Other messages, a request | 0.27, 0.28, 0.27 | 0.26 in each |
| False rejects | None | None |

| `benchmarks/edge -transport grpc -rates 250,6000 top` | f3e7481d | f163c771 |
| --- | --- | --- |
| p99 at 250 a second, ms | 1.55, 1.43, 1.35 | 1.53, 1.62, 1.47 |
| At 6,000 a second | 3.55, 2.59, 2.29 | 4.48, 3.20, 2.58 |
| With `-trust`, at 250 | 1.81, 1.43, 1.44 | 2.21, 2.50, 2.25 |
| With `-trust`, at 6,000 | 3.47, 2.86, 2.72 | 3.97, 4.01, 4.13 |

| `benchmarks/gateway -seconds 3 -phases grpc:2000,gate:2000` | f3e7481d | f163c771 |
| --- | --- | --- |
| p99 that a gateway adds, ms | 0.45, 0.40, 0.44 | 0.40, 0.36, 0.37 |
| p99 that the gate adds | 2.21, 2.04, 2.39 | 3.12, 3.41, 3.05 |
| The gate's CPU for a call, µs | 322, 314, 342 | 379, 377, 363 |

The stadium's figures are about those after [the first fixes](what-the-first-fixes-cost.md), which ship and sync each frame at two backups at once. Later ones, such as a second sync for stewards' logs, do not show in three runs.

## In the simulator

Each figure is one run of `headroom sim --scenario NAME --edges 100 --seed 11`. No false reject was on a link that is not thin. Other messages moved by under 1%.

| Scenario | False rejects a million: f3e7481d | f163c771 | Backups' messages a request: f3e7481d | f163c771 |
| --- | --- | --- | --- | --- |
| `evening` | 2,721 | 2,879 | 0.25 | 3.8 |
| `kickoff` | 4,841 | 4,795 | 0.30 | 3.6 |
| `backbone` | 559 | 537 | 0.25 | 3.9 |
| `rings` | 995 | 1,005 | 0.30 | 3.6 |
| `longtail` | 4,744 | 4,715 | 0.26 | 3.8 |
| `calls` | 1,531 | 1,390 | 0.25 | 3.8 |

Nothing was measured on separate machines, where 0.7.0's predecessors already missed 5 ms on some edges.
