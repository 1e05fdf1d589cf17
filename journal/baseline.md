# The baseline: commit 666b45e

Later work is compared with this commit. It has the band policy of the starting design and an untuned hot path.
Every run below passed: nothing overbooked, lost or revived.

All ran as real processes with real syncs, on one 32-core virtual machine with one disk. **Other jobs used between a fifth and
over half of its cores, and the same disk.** Counts of false rejects and messages repeat well unless the machine saturates.
Latency does not, so compare it only in alternating runs.

## uninett2010, 74 processes

`headroom bench --workload DIR`, three runs of 40,307 requests in 25 s. The first was built from the work tree two minutes
before that commit.

| Figure | Range |
| --- | --- |
| False rejects, whole run | 805-830 (2.0-2.1%), of which 27-33 on links that are not thin |
| False rejects, settled | 673-698 (2.0-2.1%) |
| False rejects admitted on one retry | 92.8-93.5% |
| All rejects | 6.1-6.3%, against the ideal broker's 5.14% |
| Carried bandwidth | 96.2-96.3% of the ideal broker's |
| Latency | p50 1.2-1.4 ms, p99 3.6-7.7 ms |
| Messages a request | 0.89-0.92 rebalancing, 0.12 upkeep, 4.4-4.5 Raft, 1.4 backup |

In the first run, the three links with most false rejects were thin, had 25 to 32 sharers, and were on average only 82-85% full
at the time.

## stadium, 400 processes

`headroom bench --scenario stadium --edges 400 --rate R`, two runs at each rate. The surge adds about 3,800 reserves a second
to R. The hot edge filled its link past 99.9% every time.

| R | False rejects | Not thin | On the hot edge | p50 ms | p99 ms | Rebalancing, Raft and backup messages a request |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 1,753 (3.5%) | 74 | 0 | 1.6 | 22 | 0.98, 5.6, 2.1 |
| 1,000 | 1,779 (3.5%) | 77 | 0 | 2.0 | 220 | 0.99, 5.4, 2.1 |
| 2,000 | 1,109 (1.3%) | 160 | 85 | 2.9 | 60 | 0.61, 3.6, 1.9 |
| 2,000 | 2,892 (3.4%) | 1,861 | 1,773 | 83 | 334 | 0.61, 3.6, 1.8 |
| 3,000 | 2,291 (2.2%) | 1,698 | 1,534 | 66 | 281 | 0.55, 3.1, 1.8 |
| 3,000 | 3,920 (3.7%) | 3,295 | 3,094 | 153 | 369 | 0.67, 2.9, 1.6 |

R = 1,000 is the highest rate at which the median stayed at a few milliseconds in both runs, and is the one to compare with.
No rate held a p99 of 5 ms. The load generator was itself late by 4-36 ms at p99, so these runs were short of CPU as well as of
disk, and the disk's own limit was not isolated. Links are sized from the rate, so a lower rate makes more of them thin, which is
why the share of false rejects does not fall with it.

The surprise was Raft: five or six messages for each rebalancing message, and its replicas sync to the disk that the answers
wait for.

## stadium, 12 processes

`headroom bench --scenario stadium`, one run on the work tree two minutes before that commit: 10 false rejects in 75,591 requests,
all on a thin link and none on the hot edge; p99 2.9 ms; 0.17 rebalancing and 0.98 Raft messages a request.
