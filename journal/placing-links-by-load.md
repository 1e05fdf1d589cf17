# Placing links by their expected load gains nothing

## The problem

In `evening` at 1,000 edges the busiest of 40 steward machines sends 10,300 messages a second, and the median one 4,200. The aim was 5,000.
Links are dealt to stewards, and stewards to machines, by their number of sharers. So the first idea was to weigh each link by the messages that it can be expected to cause.

All figures are from the simulator, with one run each: 5 s at 400 edges and 16 machines, and 4 s at 1,000 edges. `experiments/stewards/count-messages-by-link.patch` counts a steward's statements for each link.

## What a link costs

| A link's capacity for each sharer, in Mbps | 32 to 64 | To 128 | To 256 | To 512 | To 1,024 | To 2,048 | 4,096 to 8,192 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Statements a second for each sharer, in `backbone` | 3.8 | 2.7 | 0.83 | 0.28 | 0.30 | 0.27 | 0.09 |
| In `evening` at 1,000 edges | 7.6 | 11.3 | 2.3 | 1.05 | 0.70 | 0.45 | 0.27 |

So thinness predicts the mean well. I gave each sharer a **heat** of up to 15: the factor by which its link falls short of not being thin.
On paper, dealing single links by that weight brought the busiest machine's statements from 3,929 to 2,250 in `evening`, and from 7,014 to 4,024 in `rings`. A dealer that knows the true counts gets 2,064 and 3,484.

The same table is why `headroom check` sets apart the links with less than 250 Mbps for each sharer. In these four runs, each of the three links with the most false rejects had between 39 and 176.

## Three designs

Each cell is the messages a second of the busiest machine. Seed 61 is the one that I looked at while building them.

| | Today | Stewards of equal heat | The same stewards, with the heat spread among them | Today's stewards, seated by heat |
| --- | --- | --- | --- | --- |
| `evening`, seed 61 | 7,527 | 7,465 | 6,765 | 6,030 |
| `backbone` | 6,291 | 7,889 | 6,723 | 6,699 |
| `longtail` | 5,583 | 9,413 | 5,240 | 5,331 |
| `rings` | 8,405 | 9,238 | 7,028 | 8,392 |
| `evening` at 1,000 edges | 10,302 | | 10,890 | 10,335 |
| `evening`, seed 62 | 5,004 | | 5,223 | 4,751 |
| `backbone` | 4,767 | | 5,041 | 5,752 |
| `longtail` | 4,693 | | 4,407 | 5,049 |
| `rings` | 6,016 | | 4,803 | 5,739 |
| `kickoff` | 6,642 | | 7,320 | 5,863 |
| `calls` | 3,726 | | 3,590 | 3,657 |
| Seed 62 over today's, as a geometric mean | 1 | | 0.98 | 1.00 |

**None is shipped.** They are `pack-by-heat.patch`, `spread-heat.patch` and `seat-by-heat.patch` in `experiments/stewards`. False rejects did not move with any of them. The second also adds up to 16% to Raft's messages, since it makes more stewards.

My guess on paper was wrong for three reasons.

- **Thinness says which links can be hot, and not which are.** A thin link that is half empty costs little, and no topology says how full a link will be. With two or three hot links on a machine, that error does not average out.
- **A busy steward costs about 1,500 of Raft's messages a second by itself,** however many links it has, since its commits are paced by the disk. The first design made the regions' stewards look light and gave five of them to one machine, which then sent 6,200 of Raft's.
- **A region's links stay with that region's steward,** so that a cut-off region can go on dealing. The dealer on paper ignored that.

## What stands in the way

At 1,000 edges the three hottest links cause 5,100, 4,800 and 4,600 statements a second each, and their machines send 2,500 to 2,700 of Raft's messages beside those. So **no placement gets below about 7,800,** not even one that measures.
To reach 5,000, one link must be split among stewards, or its sharers must [ask less](fewer-asks.md), which costs false rejects. Neither is needed yet: a real machine [has sent 11,700 a second](where-the-time-goes.md#past-the-target) with one of its four cores.

## How many machines a rate needs

`evening` at 400 edges, for 3 s, and for 5 s at the lowest rate with 16 machines. The scenario sizes its links to the rate, so they are as full in every column.

| Reserves a second | 4,000 | 25,000 | 50,000 | 100,000 | 200,000 |
| --- | --- | --- | --- | --- | --- |
| With 16 machines: the median one's messages a second; the busiest one's | 2,194; 4,229 | 2,585; 6,826 | 2,750; 7,643 | 3,418; 9,997 | 3,280; 15,208 |
| The machines that `check --rate` advises | 8 | 11 | 13 | 16 | 21 |
| With those | 4,231; 6,351 | | 3,325; 10,291 | 3,418; 9,997 | 2,599; 14,724 |

I had expected the need to follow the rate. Fifty times the rate gives the median machine only half as much again, and the busiest 3.6 times as much, which is the cube root.
So the advice follows the cube root, and never falls below one machine for 50 edges. More machines do nothing for the busiest once it leads only one steward.
