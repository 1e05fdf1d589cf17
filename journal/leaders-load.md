# A leader's load, and why a busy steward has two levels

## The problem

With 1,000 edges on 600 cores, stewards' leaders had a p99 of 19 ms where other edges had 3, and the busiest had 999 connections.
[busiest-node.md](busiest-node.md) had already shaved that node twice. This time the aim was to remove the cause.

The realistic scenarios show where the load comes from. In the simulator at 1,000 edges, 67 of `evening`'s 5,000 links are both thin and
shared by over 200 edges, and they make 56% of all lines between edges and stewards. The busiest leader sent 2,460 messages a second
and received 3,500; in `longtail`, 3,040 and 4,550, with up to 790 in one step. Its steward held **one** link. So more stewards, or better
placed leaders, cannot help: the 20th busiest node had a third of that load, and nothing in the plan says which wide link will be full.

## The rig

`benchmarks/busiest -listen` and `-join` put the one real edge and its load generator on a one-core virtual machine, and the other 999 nodes
on a large one. I had first run it all on one machine, and saw 34% of a core. The virtual machine was **60% to 90%** busy for the same work,
because its packets cross a tunnel that runs on the same core at `nice -10`. I estimate 55 µs a packet from that difference. Loopback had hidden half of the cost.

Machines differ too much to compare across them: one had a bare sync's p99 go from 0.8 to 4.4 ms within twenty minutes, and is left out below.
So variants were switched every 370 ms within one run, by a patch that is not kept, and each request was counted for the variant in force when it was due.
That blurs differences a little, since a backlog outlasts a switch.

The rig's fleet could not carry 50 accounts an edge, and stalled at the start in five of twelve runs. It now keeps only the links of the real edge's
steward. No other link then turns requests away, so the measured link is asked for more than it has. That makes the leader about as busy as the
simulator's worst, and the rig's counts of rejects meaningless.

## First design: steward work that cannot delay an admit

I expected this to be enough, since it costs no false rejects. Peer traffic was already cut into slices of eight reads or writes. An admit has
about six wake-ups, though, and each could wait for a slice. So I tried smaller slices, and having a burst stand aside while the edge's own sync is under way.

| The leader of `evening`'s busiest link, talking to all 1,000 edges; p50 and p99 in ms | One machine | Another |
| --- | --- | --- |
| Slices of 8 (14e712e's) | 2.9, 29 | 5.2, 35 |
| Slices of 2, standing aside | 2.0, 25 | 2.7, 32 |
| The same, with entries 8 ms apart | 1.1, 13 | 2.2, 30 |

The median moved and the tail did not. The load generator itself woke 20 to 25 ms late. When the tunnel has a backlog it outweighs every program on the core,
and no scheduling inside the process can change that. Sleeping 20 µs after every message gave 23 against 32, and yielding more often gave nothing.

A thread at `SCHED_IDLE` for peer traffic was not built. It would not outrank the tunnel either, and on a loaded machine it could be starved while it held the node's lock.
A separate steward process has the first of those faults, and needs a second port.

## Second design: two levels

What is left is to send the leader fewer packets. Splitting a link's capacity among several stewards would do it, but a thin link has too little free capacity
to split. So the books stay whole, and only the talking has two levels: each edge talks to one of the four followers, which pass messages on in batches.
The followers already have connections to the leader and are trusted with the ledger. The edge needed no change, since it takes whoever answers for the leader.

| The same link and machines | p99, ms | Most MiB | Connections | Messages sent a second |
| --- | --- | --- | --- | --- |
| Direct | 29, 35 | 101, 119 | 999 | 2,100-2,200 |
| Two levels, batches 4 ms apart | 8.5, 12.7 | 58, 59 | 60 | about 1,000 for the three rows together |
| And slices of 2, standing aside | 5.9, 9.3 | | | |
| And batches and entries 8 ms apart | **3.2, 3.6** | | | |
| A follower that relays; one that does not | 4.5-4.8; 3.3-4.0 | 58; 53 | 313; 64 | 610; 50 |

A later and longer run, with the hosts slower, had 7.0 and 7.4 ms for the best row. It had 12.7 and 21 for the same without standing aside, and the follower 3.6 against 6.3. So
the first design earns its place beside the second, and both ship.

With the new policy, and the hosts slower again, three machines had 15, 36 and 41 ms direct. With two levels and entries 8 ms apart they had 10, 15 and 8, and with 10 ms for both
gaps 6.9, 7.7 and 9.6. A follower that did nothing had 4.7 then. So the stall is gone, but the busiest leader is still about twice as slow as an idle edge. Its profile is flat: system
calls 27%, the log's sync 15%, decoding 9%, finding accounts 8%, dealing 6%.

## What two levels cost

A refill gains two hops and the wait for a batch, on just the links that have nearly all the false rejects. Simulator, `evening`, 1,000 edges, 8 s, one run each:

| Wide stewards | False rejects a million | Rebalancing messages a request | Most peers |
| --- | --- | --- | --- |
| Direct | 433 | 0.34 | 999 |
| Batches 8 ms apart | 594 | 0.45 | 510 |
| And entries 8 ms apart | 633 | 0.45 | 510 |
| Direct, with a later policy | 444 | 0.31 | 999 |
| The same, with batches 2 ms apart | 495 | 0.43 | 510 |

I had meant to ship the third row, and it would have undone all that the new policy had gained. A machine with a second core, or a cheaper network, would have paid that for nothing.

## When a steward relays

- **Above 512 edges, always**, with batches 2 ms apart. That bounds the leader's memory, and a new leader needs no handshakes with its edges. It costs a tenth more false rejects.
- **While it is busy**, whatever its width, with batches and entries 8 ms apart. Busy means over 1,000 messages a second from its edges while the leader's process uses over 22% of its cores.
  Width alone would miss the busiest steward of `evening`, whose links have 461 sharers.

The simulator's nodes take no time to compute, so they are never busy. **Its false rejects are those of machines with time to spare**; on small ones the busiest links pay up to the third row above.

To measure the direct design again, raise `relay.DefaultWidth` and `busyRate`.

## The relay through founders, removed

14e712e sent a copy of each message through a founder until edge and leader had connected (`peer/relay.go`, last in 418caf1). It lived in the transport, so the simulator never ran it.

- It made a second connection for nearly every account. An ordinary edge of `evening` had 195 connections on a machine, where the simulator counted 74 peers.
- Its gain was in a restart of everything. `benchmarks/busiest -scenario steady -edges 400 -restarts 6` on two eight-core machines gave a mean of
  813 and 1,056 ms until an edge could admit, and **618 and 1,037 without it**. The rig was short of cores there, so this shows no gain rather than a loss.
- A restart within one boot now admits from logged quota without any check-in, which takes away most of what it was for.

An edge that finds its leader slow still asks other members, and that left 228 connections in one run without the relay. Idle connections now close after 12 to 24 s, not one or two minutes.

## Fewer messages

A node of `evening` sent 224 background messages a second for 247 requests: 82 to rebalance, 75 for Raft, 54 to backups and 13 for upkeep.
Raft's share follows the number of entries. Simulator, 400 edges, 10 s, with the policy of 14e712e; false rejects, and Raft messages a request:

| Entries | `evening` | `kickoff` | `bursts` |
| --- | --- | --- | --- |
| At once | 66, 0.51 | 172, 0.71 | 14, 0.19 |
| 10 ms apart (after a burst of 4; of 100 in the last two) | 72, 0.39 | 211, 0.57 | 25, 0.18 |
| 20 ms apart | 96, 0.29 | | |
| A grant waits up to 20 ms if the edge has two large requests in hand | | 170, 0.53 | 15, 0.17 |
| Up to 40 ms with one in hand, and 8 ms apart | | 196, 0.37 | 30, 0.14 |

Pacing delays the grants that matter along with the rest. Letting only the comfortable ones wait is free, so the policy now names a wait for each grant, and
renewals wait 20 ms. The wait is stated in the answer and left out of the edge's measure of a refill, or it would ask for more slack.
