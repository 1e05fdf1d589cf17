# The oracle

The seer was the yardstick for false rejects, but it is no floor: it ignores clumps and paths, and the shipped policy beats it on `rings`. `sim --policy oracle` is a better one.

It knows the law from which a scenario draws each flow: its rate at every moment, its sizes and its clumps. It does not know the draws. Before each request it deals all free capacity by what each kbps would admit,
with no pool, nothing on its way and no cost for messages. It cannot run on a workload folder, which has no law.

**It must be late, or it is no floor for edges that decide alone.** A first version looked ahead in the trace to fix each quota one refill early. The rival needs no trace: it keeps a copy of the network that lags by `--refill`, and deals from that.

It is an estimate and no proof, since it is greedy and its weights were chosen by trial. These are false rejects a million from the first version, on `evening` with 400 edges, seed 7 and 15 s:

| A flow that also crosses a link past 95% counts for | A request counts for its size to the power of | Refill | False rejects |
| --- | --- | --- | --- |
| 1 | 0 | 10 ms | 5,290 |
| 0.1 | 0 | 10 ms | 4,069 |
| 0.1 | -0.5 | 10 ms | 3,994 |
| 0.01 | -1 | 10 ms | 3,700 |
| 0.001 | -2 | 10 ms | 3,872 |
| 0.01, and blind to clumps | -1 | 10 ms | 4,097 |
| 0.01 | -1 | 5 ms | 3,493 |

The rival has 0.01 and -0.75, and gives 3,708 under the judge. Most of its lead over plain dealing comes from paths, and not from knowing rates. Given the true rates, the shipped policy gained 4%,
and as much again from knowing truly which flows cross a full link.
