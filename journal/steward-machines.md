# Steward machines

## The problem

On 400 one-core machines the edge that led the busiest steward answered in 50 ms at p99, and the median edge had 65 to 76 connections. Relaying, handing over by load
and pacing each spared that edge a little, and each made refills slower. A trial with ten pathless machines marked `prefer` did better than all three. So the cause was that
one process did two jobs, and the three remedies are gone (`experiments/stewards`).

A steward machine runs the same `node.Node` as an edge, with no paths. That is why `init`, `retire`, `cert issue`, the faults, the boot mark and the clock all work for it
unchanged. A second kind of process would have needed each of them again.

## How many stewards

`sim --scenario evening --edges 975 --rate 250000 --duration 3s --refill 5.3ms`, one run each, before neighbours were paired:

| Machines; stewards for each | Raft messages a request | The median edge's connections | Messages a second from the median machine; the busiest |
| --- | --- | --- | --- |
| **25; one** | 0.25 | 23 | 4,075; 12,411 |
| 25; two | 0.36 | 29 | 5,852; 13,017 |
| 12; two | 0.25 | 18 | 9,614; 18,531 |

I expected two for each machine to even the load out. By pairs it does, from 1.6 times the mean to under 1.35 at 400 edges. But the busiest machine is the one with the
link that happens to be full and thin, which no plan knows, and halving its steward left that link where it was. So there is one steward for each machine, or for 40 edges.

Seats are in the plan, and no leader moves because of what it measures. A moving leader must restate every link to every edge, just when it is busiest. Edges also know from
the plan whom to call, and which connection to keep ready. My first seating let an overloaded machine outweigh a present seat, and replacing one machine moved 11 of 16
leaders. Now those that fit stay, and only the rest are placed.

## Connections

An edge had four peers of its choice and about four that chose it. Preferring a node that has already chosen this one makes that four in all. It is done only beside steward
machines, since a small cluster gains nothing, and its peers in its own region are then just its two neighbours in the file.

## One message to a machine

A step's messages for one node leave as one bundle. I had hoped that this would also join different stewards' Raft messages, but their commits end at different moments, so
it joins little but renewals, heartbeats and the asks of one request. The count that matters is set by the policy: at 1,000 edges rebalancing alone is 0.33 to 0.66 a request,
and backups and upkeep add 0.15. **The target of 0.5 in all is met only where few links are thin:** 0.29 on nine real edges, 0.53 on 200 simulated ones, and 0.84 to 1.2 on about 975.

## Overload fed on itself

`benchmarks/busiest` runs one real steward machine among a whole fleet. On a virtual machine of two cores, as the rate doubled and the links grew thinner, the statements that it sent
fell from 1,690 a second to 770, and its stewards held elections. The rest of the fleet fell behind too in those runs, but more cores did not help. Each message got a step of its own, each step ended with the dealing that was due,
and the reader had to win the lock back after every two connections: the slicing that protects an edge's callers, on a machine that has none.

Now a steward machine reads without slices, and one step takes all that has arrived, so steps grow longer and cheaper under load. On two cores of one shared machine, with
400 edges, 10 machines, 100,000 reserves a second and a hold of 6 s, alternately:

| Refills, ms | p50 | p90 | p99 | Elections |
| --- | --- | --- | --- | --- |
| A step for each message | 7.7; 10.2 | 36; 75 | 150; 581 | 0; 10 |
| Gathered | 7.8; 8.4 | 16; 18 | 44; 36 | 0; 0 |

The profile had pointed at the policy's passes over all edges, a third of the time. Making a pass that found nothing wait five times as long saved only a quarter of the
edges scanned in the simulator, so I left that alone.

## Where one machine saturates

The same benchmark, with the real steward machine on one virtual machine and the fleet on another of eight cores. Each cell is the messages that it sent a second, and then the refills' p50 and
p90 in ms over all the stewards of which it is a member. Each is one run, and four cores were run twice.

| `evening` | Two cores | Four cores |
| --- | --- | --- |
| 400 edges, 10 machines, 50,000 a second | 4,760; 5.5, 14 | 4,820; 8.5, 17. 5,280; 5.9, 13 |
| The same with a hold of 20 s | 5,210; 8.2, 33 | 6,170; 12.7, 23. 6,760; 8.5, 18 |
| 100,000 a second with a hold of 6 s | 4,910; 15, 59* | 6,230; 39, 144*. 6,770; 35, 316* |
| 975 edges, 25 machines, 250,000 a second | 4,230; 15, 31 | 4,490; 19, 63*. 4,890; 22, 260* |

\* The fleet's machine fell over 250 ms behind, and there were elections, so these show the benchmark's limit as much as the real machine's.

The rate sent no longer falls under overload. On two cores the process used 0.6 to 0.75 of a core, and the kernel and the tunnel nearly all the rest. On four, 1.5 cores stayed idle, so the limit is
in the packets' path, at one end or the other. One entry in flight was worse in all four rows, on one pair of machines. **So a refill is at its floor only on a machine with little to do.**

I had guessed one machine for 40 edges. In the simulator at 1,000 nodes and 250,000 a second, for 4 s:

| Machines | Messages a second from the median one; the busiest | The median edge's connections; the most |
| --- | --- | --- |
| 25 | 7,019; 11,919 | 19; 23 |
| **40** | 3,474; 9,915 | 29; 34 |
| 60 | 2,513; 8,999 | 41; 45 |

No number meets both the 20 connections and the machines' limit. I chose the limit, since slow refills are false rejects, and a quiet connection is only memory. What would meet both is fewer
rebalancing messages on thin links, or stewards of three members, which halve Raft's.

## Backups on the steward machines

`experiments/stewards/backups-on-machines.patch`. Nine one-core edges at 250 reserves a second and three steward machines, alternately:

| | Fleet p99, ms | The median edge's p99 | Its connections |
| --- | --- | --- | --- |
| **On edges** | 5.25; 4.83; 4.64 | 3.31; 2.86; 2.96 | 7 |
| On the machines | 4.32; 3.71; 4.35 | 2.90; 2.59; 3.23 | 5 |

The fleet's p99 was better in all three pairs, and the median edge's in two. It is not shipped. At 1,000 edges it adds 1,200 packets and 80 synced logs a second to each of the machines that are
nearest to saturation, and a backup that is late breaks a promise, where a late refill only costs false rejects. A start also relies on a backup and a steward as two witnesses, which could then be one disk.
