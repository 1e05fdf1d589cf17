# False rejects on maps like real ones

## The problem

The release had "0 or 1 a run" on scenarios with 4 thin links in 2,000, and 700 to 3,200 a million on workloads with 50 uneven paths an edge,
clumps and short holds. The aim was half of that, or within 1.5 times the seer.

Six scenarios now have those traits. With seed 1 the release has 520 to 2,740 a million on them, and with seed 7 it has 290 to 2,060: a handful
of wide thin links make most of a run's false rejects, and the seed decides how full they are.

A generator by the same author can flatter a policy, so a second one was written apart from it, with other maps, Poisson standing reservations, sizes
by edge and clumps that cross paths. Its traces `xa` to `xf` are not kept in the repository. Tuning used seed 1 of `evening`, `backbone`, `rings` and
`longtail`, `xa` to `xd`, and fresh traffic on uninett2010's map. `kickoff` was in one late experiment, at seed 2. Seed 7, `calls`, `xe` and `xf` were not tuned on.

`experiments/dealing` runs the policy alone, in a tenth of the simulator's time, and agrees with it to about 5% at full size. The tuning figures below are from it.

## What the false rejects were

At 14e712e, a million:

| Workload | The edge was dealt less than the request | Another request came within a refill | Slack held for a retry | Waiting for the pool |
| --- | --- | --- | --- | --- |
| `evening` | 384 | 361 | 6 | 3 |
| `backbone` | 352 | 775 | 0 | 2 |
| `rings` | 1,024 | 1,478 | 146 | 22 |
| `longtail` | 1,633 | 229 | 15 | 15 |

Three quarters or more came while the link had less than one largest request free for each sharer. The pool held only 3% to 6% of the free capacity then.
So little was wasted, and the gain had to come from guessing better where the next request would be.

**The seer is not a fair bound.** It knows how many requests each edge will have, the one being decided included, and a quiet edge has only two or three.
The harness also counts a dealing with no delay that knows only the standing reservations and every other 2 s of the trace. That forecast has 1.1 to 1.8 times the seer's on the wide thin links.

## What worked

Each row takes one part out of the shipped policy; `experiments/dealing/variants` has the patches. False rejects a million.

| Policy | `evening` | `rings` | `xa` | `xd` | Geometric mean | Messages a request |
| --- | --- | --- | --- | --- | --- | --- |
| 14e712e | 754 | 2,670 | 1,802 | 1,995 | 1,641 | 0.42 |
| **Shipped** | 284 | 712 | 1,298 | 1,662 | 813 | 0.43 |
| Without the boost | 433 | 1,645 | 1,440 | 1,656 | 1,142 | 0.41 |
| Without the edge's activity | 487 | 1,111 | 1,296 | 1,633 | 1,035 | 0.40 |
| Without clumps in the backlog | 356 | 1,150 | 1,394 | 1,697 | 993 | 0.37 |
| Without counting contested requests less | 259 | 857 | 1,464 | 1,867 | 883 | 0.45 |
| Without grants that wait | 280 | 702 | 1,239 | 1,643 | 796 | 0.43 |

- **The boost.** After a request, a quiet edge is for a moment as good as a busy one. The steward learns for how long from the gaps of all the link's edges, and
  sells that moment at the link's price. This can beat the forecast, whose rates are constant.
- **The edge's activity.** A link with a request every three seconds needs a minute to notice that its edge has woken, or that a bulk load has ended. Its part of
  the edge's requests is steady, and the edge's rate is known in under a second. This gains nothing on `xa` and `xd`. The built-in scenarios flatter it, because
  their standing reservations are in exact proportion to the rates.
- **The backlog.** The old cushions were fitted to Poisson arrivals. The curve now comes from the distribution of what a refill's worth of requests takes, clumps included.
- **Contested requests.** A request that also crosses a link past 95% mostly displaces another there, and rejecting it breaks no promise. It counts for a tenth.
  This moves rejects more than it removes them. Counting it for a fiftieth, with the line at 95.05% and not 95.3%, made `xd` a sixth worse.
- **Grants that wait** for company cost 2% and save 23% of the Raft entries. Letting every grant wait by its price alone, with dearer messages, saved 70% and cost 19%.

Bulk loading looks like endless clumps. On a trace whose standing reservations came edge by edge, that made the new curve 22% worse than the old one.
Gaps now count only as far as the link also frees what is asked of it.

## On workloads not tuned on

The whole simulator at 400 edges and a 10 ms refill, on the same traces. False rejects a million.

| Workload | 14e712e | Shipped | Seer | Of those, not thin | Half, or 1.5 times the seer |
| --- | --- | --- | --- | --- | --- |
| `evening`, seed 7 | 294 | 145 | 0 | 0 | Met |
| `kickoff` | 286 | 160 | 44 | 0.8 | Missed |
| `backbone` | 539 | 362 | 132 | 2.7 | Missed |
| `rings` | 2,058 | 614 | 479 | 3.9 | Met |
| `longtail` | 1,708 | 1,234 | 987 | 0 | Met |
| `calls` | 690 | 405 | 229 | 1.3 | Missed |
| `xe` | 1,881 | 1,288 | 946 | 0 | Met |
| `xf` | 3,610 | 2,835 | 678 | 97 | Missed |
| uninett2010 | 3,176 | 3,101 | 1,637 | 0 | Missed |

## What did not

| Tried | Mean | Messages | Why not |
| --- | --- | --- | --- |
| Past 95%, value requests by size, to keep the link there | 823 | 0.46 | It saved one link of `evening` that sat at 94.6%, until the edge's activity did too. |
| Raise the price while the pool is low | 827 | 0.43 | The pool is too noisy. An earlier form had 114 a million on links that are not thin. |
| Recall crumbs for any starved edge | 792 | 0.50 | It gains 3% for 16% more messages. |
| Messages thirty times dearer | 1,532 | 0.26 | It gives back nearly all of the gain. |

Also tried, and not kept as patches:

- Each edge's whole histogram of sizes in its report: no gain.
- Advising 4% more or 3% less than is free: 5% and 2% worse.
- Giving the segments at the margin by lot: 4% better than giving none, but the lot could advise more than was free, and left the busiest edge short. They now go to whoever
  holds them or asks while the pool has room.

**My wrong guesses.** I expected true rates to be the large gain. Fed in from outside, they made things worse, because they also ended the needless shedding on
full links, and fuller paths have more false rejects. I then dropped rates for half of the work, and they were the second largest gain. I also expected
clump-aware cushions to be the cure. Alone they gained 3% to 7%; they pay only together with the boost.

## The three plain faults

- **Quiet edges rejected on an empty link.** No grant to an idle edge was worth its message, and nothing scheduled a pass after the last release. Every edge now has a floor
  that no price undercuts, and a link that has gained room is looked at once more.
- **Quota that never came.** The edge doubted the steward's figure on any link with turnover. The steward now says that it has refused the need, and the edge believes that.
  Two more forms appeared with moves and class limits: wants now come before retries, and an edge knows when its own use leaves no room.
- **The only sharer.** It holds three quarters of what is free, and all of it if its requests could need that. I first gave it fifteen sixteenths, reasoning that
  partitions are far more common than lost disks. But an edge that had lost its disk then used up the pool in seconds. `evening --faults --edges 60 --seed 7` had
  806 false rejects a million at 14e712e, 1,506 with a sixteenth in the pool, and 57 with a quarter and an earlier ask. The full-size figures here are from before that change.

A roomy link now deals 70% of its free capacity, not 40%. With a region of `rings` cut off for a minute at 100 edges, the policy as a whole went from 39,000 to 22,000 a million.

## Why the model had fewer

On the full-size workloads `--policy model` was within 2% of the shipped stewards. The gap appears where a steward makes over 200 entries a second, so that they are paced 5 ms apart.
On `hub --edges 48 --rate 12000 --hold 2s --duration 10s` the release has 1,743 a million, the model 1,207, and the release without pacing 1,368, at 0.93 Raft messages a request for 0.36.
The pacing stays, since a leader's core is scarce. Today's policy has 1,191 there.

## What is left

- **The refill.** What remains beyond the forecast is mostly the second request of a clump. A refill of 5 ms gives 615 for 813. Only a grant that needs no commit would give that,
  from a purse that the ledger sets aside beforehand.
- **Large clumps on links that are not thin.** `xf` has clumps of 20 requests and more in 30 ms, and 97 a million on such links. Those clumps take 100 to 200 Mbps within a refill.
  The curves then bid for all that is free, so the pool is empty and a refill needs a recall. A reserve for such links is the next thing to try.
- **Narrow thin links.** uninett2010 did not improve, and has 1.9 times the seer's. With 100 Mbps free among five edges, every admit needs a recall, and whole sizes leave remainders.
- **Messages.** A request on a link with under two requests free for each sharer costs an ask, an answer and a return, and such links carry about a tenth of the requests.
  Rebalancing alone is 0.27 to 0.50 a request, so 0.5 for all background messages is out of reach at these false rejects.
