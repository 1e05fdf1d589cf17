# What the second fixes after 0.7.0 cost

These are the fixes of revived ids, clocks, the client, older events, credentials and commands. The method is that of [the first](what-the-first-fixes-cost.md), whose costs the figures include.

| `bench --scenario stadium`, 12 edges on one disk | f3e7481d | e7a5fcad |
| --- | --- | --- |
| p99 of the fleet, ms | 2.35, 2.53, 2.05 | **6.24, 5.15**, 4.19 |
| Edges over 5 ms | 0, 0, 0 | **12, 3**, 0 |
| CPU of the whole run, s | 93, 95, 88 | 154, 151, 139 |

| `benchmarks/edge` and `benchmarks/gateway` | f3e7481d | c1a7e46c |
| --- | --- | --- |
| p99 of unary gRPC at 250 a second, ms | 1.61, 2.22, 1.95 | 2.21, 1.73, 2.24 |
| At 6,000 a second | 5.82, 5.21, 4.35 | 4.64, 4.25, 5.18 |
| p99 that a gateway adds at 2,000 a second, ms | 0.41, 0.43, 0.51 | 0.28, 0.52, 0.44 |
| p99 that the gate adds | 2.87, 3.12, 2.81 | 3.23, 3.48, 3.79 |
| The gate's CPU for a call, µs | 341, 356, 372 | 412, 406, 395 |
| Its memory, MiB | 40, 39, 39 | 50, 50, 51 |

The stadium's p99 was 4.3 to 5.4 ms after the first fixes, so three runs do not show whether these added to it. In the worst run the virtual machine waited 5.5 s for its host's cores, and under 1 s in the others.

The larger costs are in availability: [a minute with no new id for callers that give no date](dated-reserves.md), and [what a wrong clock now holds up](wrong-clocks.md).

## What still held

| Check | Build | Result |
| --- | --- | --- |
| 300 scripts of bugs that were fixed before | e7a5fcad | 288 hold, and none shows its bug. Four proved nothing before either. Seven newly prove nothing, since each needs a new id within the blind minute and gives no date. One outlasts the five minutes that it was given, as before. |
| Chaos, 8,000 seeds from 94,000,000 | d909c5f7 | 94003063 fails `stuck`. |
