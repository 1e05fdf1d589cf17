# What breaks first at 10,000 edges

Earlier entries inferred this from two smaller sizes. This time that size was simulated.

## The run

`headroom sim --scenario evening --edges 10000 --rate 1250000 --hold 24s --duration 3s` took 38 minutes and 23 GiB, and passed the judge. It had the policy of 14e712e and no
relaying, so it shows the load that reaches each steward. The usual rate and hold would have needed 66 million standing reservations. These make links five times thinner,
so the same options were run at 1,000 edges, and only the ratios between the columns carry over. Each is one run.

| | 1,000 edges | 10,000 |
| --- | --- | --- |
| Links; thin ones | 5,000; 1,504 | 50,000; 16,913 |
| Stewards; those over 512 edges; the widest | 128; 47; 1,000 | 1,177; 352; 2,000 |
| False rejects a million, all on thin links | 3,883 | 7,986 |
| Rebalancing and Raft messages a request | 1.04, 0.94 | 1.39, 0.87 |
| The median node's peers; its messages a second | 67; 160 | 87; 156 |
| The busiest node's peers; messages sent and received a second | 999; 6,100 | 2,107; 9,800 |
| The node at the 2nd percentile from the top: the same messages | 3,400 | 3,600 |
| The plan: encoded; in memory | 2.0 MB; 3 MiB | 21.7 MB; 33 MiB |
| Encoding it; decoding it, on a busy machine | 19 ms; 27 ms | 290 ms; 450 ms |

## In order

1. **The plan.** Every node holds every other node's paths. At 10,000 edges that alone takes an ordinary node from about 45 MiB to 75, so it passes 64 MiB near 6,500 edges.
   A node encodes a new plan under its lock, once to save it and once for each peer that lacks it, so each change stalls every edge's admits for 0.3 s or more. That is already
   19 ms at 1,000. Near 15,000 edges a plan no longer fits in one message of 32 MiB. The cure is to give each node only its own paths, and to send changes.
2. **Thin links.** False rejects doubled with the same demand on each edge, since a gateway's free capacity is spread over twice the sharers.
3. **A wide steward's followers.** Each has a quarter of the edges: 500 in `evening`, and 1,300 for the widest link of `steady`. A direct leader passed 64 MiB well before 1,000
   connections. Relays need not be voters, so more could be added, but they would have to be trusted.
4. **The tools.** Placement takes 16 s, nearly all in choosing backups and founders, and the simulator takes 13 minutes for each second of traffic, set-up included.

I had expected the busiest leader to come first, as before. It grew by only 60%, because this network adds gateways as it grows, and the ordinary node's load did not grow at all.
A network that kept one link common to all would still put that link's leader first.

## The plan's encoding, kept

A node now saves and passes on a plan in the bytes that it received. `benchmarks/planchange` times an ordinary node's turns, three changes each, on an eight-core virtual machine:

| Ms under the node's lock | 1,000 edges: before | After | 10,000: before | After |
| --- | --- | --- | --- | --- |
| Saving | 16-35 | 3-11 | 147-405 | 26-33 |
| Telling one peer | 16-27 | 0.5-2.5 | 117-541 | 5-44 |

What is left is checking the plan and copying its bytes. Decoding still takes 40 ms, or 0.2 to 0.5 s, outside the lock. It holds up other peers' messages meanwhile, and on one core it competes with requests.
The five members of steward 0 still encode the plan under their locks, and so does a node that meets a straggler over 10 s later. Sending only changes remains the cure.
