# A refill at its floor

## The problem

Real machines had the false rejects of a simulator with a refill of over 20 ms, where two round trips and a sync take 5.3. Nothing measured a refill. The edge's own estimate
leaves out whatever the leader says that it deferred, since the policy wants to know how quick an answer can be.

So each edge now times its asks, from deciding to ask until the grant is in hand, in buckets a fifth wide. The first real run gave a median of 15 to 18 ms and a p99 of 62.

## Where the time went

Nearly all of it was on purpose. To spare a leading edge, the policy let a grant wait up to 20 ms for company, or 50 on a full link, and the leader sent entries 5 ms apart.
`sim --scenario evening --edges 200 --rate 50000 --stewards 5 --duration 5s --refill 5.3ms`, with every entry sent to every follower at once:

| | p50, ms | p90 | p99 | Raft messages a request |
| --- | --- | --- | --- | --- |
| Both | 7.63 | 22.6 | 41.1 | 0.13 |
| No gap between entries | 6.93 | 22.4 | 40.9 | 0.14 |
| No wait, and entries 2 ms apart | 5.43 | 6.9 | 7.9 | 0.23 |
| Neither, with four entries in flight | 5.24 | 5.6 | 6.6 | 0.25 |
| **Neither, with two** | 5.29 | 6.2 | 7.7 | 0.25 |
| Neither, with one | 5.60 | 7.7 | 9.1 | 0.21 |
| Two in flight, and only unasked grants wait | 5.29 | 6.2 | 7.7 | 0.24 |

I had meant to keep the wait for grants that nobody has asked for. The last row shows that it saves nothing, so the whole rule went.

A limit on entries in flight batches by itself, and only under load. At 975 edges and 250,000 reserves a second, for 4 s:

| | p50, ms | p90 | Raft messages a request | False rejects a million |
| --- | --- | --- | --- | --- |
| Wait and gap | 7.13 | 11.0 | 0.18 | 278 |
| One in flight | 6.58 | 7.9 | 0.24 | 269 |
| **Two** | 5.68 | 6.8 | 0.37 | 252 |

One in flight is 1.24 times the floor in a simulator whose nodes take no time, which leaves nothing of the 1.3 for a real machine. Raft's messages fall on the steward machines
and not on the edges, so I spent them. The simulator's false rejects hardly move: the policy had chosen its waits where they cost little.

## On real machines

Nine one-core edges and three steward machines of two cores gave medians of 5.1 to 6.1 ms in seven runs, and p90s of 6.6 to 8.6. A sync took 0.8 to 1.0 ms, and a round trip on
such machines takes 2.1 to 2.3, so the floor is about 5.3. [Steward machines](steward-machines.md) has what happens under load.
