# Placing stewards by measured load

## The problem

Seats were placed by counting links and sharers. But a few thin, nearly full links make most of the messages, and the topology does not say which.

## What was built

Each leader counts its lines for each link. `headroom balance` reads those twice, and works out one new plan. Its goal for a machine is 1.2 times the mean, or 2,000 messages a second if that is more.
It moves leaders first, then [splits](loans.md) any link that needs over 0.8 of the goal, and then moves links off the machines that are still too busy.

It is a command, and no loop in the Arbiter, since only an operator's credential changes a plan. The figures gave a second reason.

## What it gave

`benchmarks/hottest` plays `evening` while balancing every 3 or 4 s, and then again from the plan that this made. That second run has the same requests, so it is the best case for "balanced yesterday".
Each row is one simulated run. Messages are those of the busiest steward machine, a second.

| Network | Placement | Messages | In the worst second | False rejects a million |
| --- | --- | --- | --- | --- |
| 1,000 edges, all 5,000 links, 15 s | By topology | 4,181 | 8,703 | 2,861 |
| | While balancing | 4,457 | 8,703 | 3,512 |
| | Afterwards: 62 moved, 7 split | 2,779 | 6,272 | 2,950 |
| 10,000 edges, all 50,000 links, 500,000 reserves a second, 3 s | By topology, before the savings in Raft and dealing | 11,788 | | 24,647 |
| | By topology | 6,093 | 7,900 | 25,576 |
| The same for 8 s, with another seed | By topology | 4,212 | 7,106 | 21,816 |
| 10,000 edges, 500,000 reserves a second, only the 40 hottest links, 20 s | While balancing | 2,263 | 6,196 | 15,111 |
| | Afterwards: 10 split | 1,894 | 2,970 | 14,453 |
| 10,000 edges, 2,500,000 a second, only the 4 hottest, 20 s | By topology | 2,510 | 8,070 | 393 |
| | While balancing | 2,705 | 8,070 | 850 |
| | Afterwards: 1 split | 1,618 | 5,636 | 466 |

All 50,000 links were never run balanced, since one run takes an hour. All but 2 to 4 a million of their false rejects are on thin links.
The runs of a few links leave out every other link's messages, and count false rejects only among the requests that cross those few.

**Chasing a surge does not pay.** A move costs each of the link's edges some twenty messages, and takes about as long as one of this scenario's surges lasts. Balance for a load that will last or come back.
Afterwards the whole cluster sends a fifth more rebalancing messages, in exchange for the relief of its busiest machine.

## Two things that the runs found

While balancing 1,000 edges, links that are not thin had 75 false rejects a million, where they had had 1. The table is from before these two fixes.

- A block called its link full at 94.8%, since up to an eighth of its part of what is free may lie elsewhere. It now allows for that.
- A new leader counted all the requests of the election as if they had come in an instant. It overrated every edge, and stripped some to serve the others.
  I first blamed the blocks' portions, twice. But any link with a new leader has this, and it shows when some edge is already a little short, as in a move.

## The simulator

I had hoped to make it several times faster. Its profile is flat, and the time goes in cache misses over gigabytes of reservations: huge pages gave 12%, and nothing else gave anything.
Nodes now share each version of the plan, without which 10,000 of them could not change it. Otherwise the answer was to simulate only the hottest links. Three seconds of the whole network take three quarters of an hour and 21 GiB.
