# Thin links that are asked for more than they have

## The problem

On workloads that nobody had tuned on, f8b4096 had more false rejects than 14e712e in eight runs of ten. Most came from thin links with 50 to 400 sharers and 5% to 60% more demand than
capacity, which settled at 85% to 94.5% full. Where callers kept their retries, such a link filled to the brim instead, and half of its requests went by way of the steward.

`benchmarks/grid` now has 96 such links. Tuning used the even cells with seed 1, and seeds 0 and 1 of the scenarios. The published figures use seed 2, and seeds 11 and 12.
A "ratio" below is a geometric mean over cells, with 30 added to each count. Its noise is about 2%, and that of a mean over three scenarios is about 3%.

## Why a link settles under 95%

An edge admits only from slack in hand. With 5% free, 400 sharers of 48 Gbps have 6 Mbps each, and a fixed share of the demand finds too little. If that share is more than the
excess, the link cannot reach 95%. It sinks until the rejected bandwidth equals the excess. **The rejected bandwidth is then set by the demand, and not by the policy.** Better dealing
raises the fill a little and leaves the count almost as it was, until the link passes 95% and the count falls to nothing.

I expected the cause to be that slack is dealt by the number of requests, which turns away the large ones that would fill the link. That was wrong. Nor is anything else to be had from the dealing:

| On the first grid of 48 cells, with a fixed commit time | False rejects a million | Ratio | Carried |
| --- | --- | --- | --- |
| f8b4096 | 41,327 | 1 | 95.4% |
| Slack dealt by bandwidth | 59,369 | 1.23 | 95.5% |
| Every edge's true rate, fed in from outside | 39,952 | 0.88 | 95.6% |
| Messages ten times cheaper, and no dearer on full links | 41,112 | 0.97 | 95.5% |
| A request worth the inverse of its size | 39,905 | 1.03 | 95.0% |
| The seer | 36,983 | | 96.1% |

On most such links, 80% to 95% of the free capacity was already at edges as stock. So the cause is promise 3 itself, and it stays. On the 43 cells that the seer does not keep past 95%, it has 24,212 of its
25,400 false rejects a million, and the policy has 31,594 of its 36,284.

Two things would lower the count, and were left alone. An edge could refuse large requests for which it has the slack, and a full link could shed first what also crosses a thin one.
Each refuses some callers for good so that the figure looks better.

## What was wrong

Taking parts out one at a time showed three faults. In each, the policy did better without a part that it had been built around.

**A bulk load gave the wrong rates.** Without the edge's activity, `backbone` had half the false rejects. A link's part of its edge's requests was learnt from the standing reservations, which are
in proportion to rate times hold. Where sessions are brief, every edge understated its rate eightfold. Chance then passed for clumps, and boosts took up to 42% of the free capacity. The old scenarios had one hold everywhere,
so they could not show it. Now a bulk load counts for 0.3, and the steward scales the reported rates by the requests that it hears of.

| False rejects a million, from `experiments/dealing` | Four scenarios | Six, with one hold everywhere |
| --- | --- | --- |
| Before | 3,483 | 296 |
| No activity at all | 2,848 | 335 |
| A bulk load counts for 0.1; for 0.3 | 2,868; 3,095 | 311; 301 |
| The steward's scale | 2,968 | 293 |
| The scale and 0.3, as shipped | 2,798 | 298 |

Scaling down as well gains 3% on the grid, and costs 1% and 3% more messages on the scenarios. It took the link of 48 Gbps at a demand of 1.6 from 634 false rejects to 269.

**A clump passed for a surge.** Eight quick requests restarted an edge's estimate, and the slack that it then got lay idle for seconds. A surge now needs 48, and an estimate rests on 128 and not 32. That gains 8% on the grid, and
cells with clumps of 12 have up to eight times fewer. `stadium`, `step`, `wake`, `bursts` and `flap` are level. `slow` has 0% to 20% more.

**A contested request counted for a tenth even at 94.9%,** which kept a link from passing 95%. It now counts in full from 94%, and for a tenth under 93%. That keeps nearly all of the gain on the scenarios (0.90 against 0.885, where
no weight is 1), and the grid's worst cell is 1.33 times that of no weight and not 1.63.

Two smaller gains came with these. Under 93% a request is worth the inverse root of its size, since what it takes is missed by those after it. And a clump's backlog counts for less, since a rejected request takes nothing (2.6%).

## Rationing retries

Past about 96%, a request that lacks slack is told that the link is full, and nothing is fetched for it. The link then stays near 96%, and what is free serves first tries. The steward tells every edge when the link eases to 95.5%, or
sooner on a small link. That costs one message an edge, which is little beside what such a link sends anyway.

| Tried | Result |
| --- | --- |
| Shedding from 96%, by the toll | Not built. Where callers do not keep their retries, it would push a link that sits at 96.5% down to where chance takes it under 95%. |
| Rationing only where a link was already called full, at 97.5% | On the grid, 19.8% of requests needed a retry, against 21.4%. |
| From 96.2%, and also while the link sheds | 15.1%. |
| One retry in eight is served | A quiet edge with no slack got one request in eight. On the 48 Gbps link at a demand of 1.6, 5.3% waited, and a tenth of the edges were 55 points below the ideal broker. |
| At most half of an edge's requests are refused, as shipped | 4.8% waited, and 44 points. At a third it was 10.3% and 33. f8b4096 had 26.5% and 19. |
| A full link refuses the retry of a request that lacks slack anywhere on its path (`ration-paths.patch`) | 9% fewer waits on the scenarios. But the link would be named for what it did not cause. |

So rationing trades the odds of quiet edges for waits. It cannot help a link under 95%, where a refusal would be false, and most of the waits that remain are there. A link that is kept near 96% also dips under 95% more often.
With kept retries, 13 cells have over a tenth more false rejects than their better release, and the worst has 2.2 times as many. In one run of twelve with `wait`, nine requests were told that a link was full
while it was under 95%. I did not trace those. The likely cause is that the steward learnt late of such a dip.

## The link of 48 Gbps and 400 edges

| Demand over capacity | 0.93 | 1.05 | 1.25 | 1.6 |
| --- | --- | --- | --- | --- |
| False rejects in a minute: f8b4096 | 1,351 | 3,069 | 6,817 | 762 |
| Now | 1,262 | 2,883 | 6,697 | 283 |
| The seer | 383 | 1,687 | 2,823 | 73 |
| First tries rejected if callers keep their retries: f8b4096 | 13% | 41% | 45% | 58% |
| Now | 12% | 26% | 30% | 37% |
| The ideal broker | 0% | 3% | 14% | 28% |

## What each part gains

Each row is the figure without that part, over the figure with it. The grid is the even cells with seed 2, and the scenarios are `kickoff`, `backbone` and `calls` with seed 13, holds of 64 s and 15 s of requests.
`experiments/dealing/variants/parts.patch` has the switches, and `internal/core/policy/tuning.go` the constants. The parts were measured, and not each constant.

| Part | Its constants | Grid | Scenarios | Their messages | If it gains under 3%, why it stays |
| --- | --- | --- | --- | --- | --- |
| Sending slack to a starved edge | | 1.25 | 1.06 | 0.91 | |
| Boosts | `gapMemory`, `mostGaps`, `priorGaps`, `significance`, `rateError` | 1.13 | 1.03 | 0.93 | |
| A clump's backlog | The same | 1.12 | 1.00 | 0.92 | |
| Its length | `clumpTakes` | 1.04 | 0.98 | 0.99 | |
| Fading a silent edge's rate | `refreshPeriod`, `redrawAt` | 1.11 | 1.01 | 1.00 | |
| Raising outgrown bands | `passGap`, `mostUnasked`, `burstGap` | 1.10 | 1.09 | 0.94 | |
| A pass when the pool has grown | | 1.03 | 1.01 | 0.99 | |
| A main link goes by its own rate | `ownPortion`, `rateMemory` | 1.09 | 0.99 | 1.00 | |
| Contested requests | `contestedWeight`, `contestMemory`, `nearPromise`, `farFromPromise` | 0.99 | 1.18 | 1.02 | |
| The steward's scale | `biasMemory`, `biasPrior`, `leastScale`, `promptRequests` | 1.02 | 1.06 | 1.00 | |
| Discounting a bulk load | `bulkWeight` | 1.00 | 1.06 | 1.01 | |
| Reporting a changed rate | `scarceRequests`, `newsworthy`, `negligible` | 1.00 | 1.05 | 1.00 | |
| Reporting lulls | `lullRequests`, `shortestLull`, `longLull` | 1.00 | 1.03 | 1.01 | |
| Thrift | `thrift` | 1.02 | 1.02 | 1.01 | It gains 3% of the grid's sum, and gained 5% on seed 0 of four scenarios. |
| The edge's activity | `windowRequests`, `windowLength`, `windowsKept`, `jump`, `activityNews`, `portionMemory` | 0.99 | 0.95 | 0.96 | With one hold everywhere it gains 12%, and 34% on `rings`. |
| Ignoring a bulk load's gaps | `typicalPerRelease`, `mostTypical` | 1.01 | 1.00 | 0.93 | The discount rests on it. |
| Dear messages on full links | `messageCost`, `fullMessageCost` | 0.99 | 1.00 | 1.51 | It saves messages. |
| Rationing | `fullEnds`, `fullBegins`, `fullMargin`, `livelyRequests`, `rationedShare`, `mostRefusals` | 1.01 | 0.99 | 1.04 | Without it, half as many retries again are needed. |
| The toll | `sheddingBegins`, `sheddingEnds`, `sheddingRange`, `comfortRequests`, `mostCredit`, `pleaGap` | 1.00 | 1.00 | 1.02 | On `contend` the worst odds are 1 point below the ideal, and 7 without it. |
| Guarding slack for a retry | `mostGuarded`, `longestGrace` | 0.98 | 1.00 | 1.00 | Half as many retries again fail without it. |
| The floor | | 1.00 | 0.97 | 0.99 | It is the promise to a quiet edge on a link that is not thin. Those have 37 a million without it, and 27 with. |
| The buffer | `roomySurges` | 1.00 | 1.00 | 0.97 | It is for elections and partitions, which neither column has. |
| Keeping what a release has freed | | 1.00 | 1.01 | 1.00 | It gained about 4% on the cells whose viewers change channel, and 9% in [an earlier trace](what-is-left-to-deal.md). |
| A boost for a burst that has begun | | 1.00 | 0.99 | 1.00 | It gained 7% on rare bursts among single requests, which the grid lacks. |
| Seeing a surge | `stretch`, `surprise` | 1.00 | 1.01 | 1.00 | `slow` has 71 without it and 65 with, which is within the noise. It is a candidate to go. |
| Asking for more when an answer is late | | 1.00 | 1.00 | 1.00 | It gained 15% on one seed of `slow` and nothing on another. It is a candidate too. |
| Part of a large step | | 1.00 | 0.99 | 1.00 | It is for [sizes not yet seen](whole-sizes.md), and is the third candidate. |

Three parts went, each of which gained 0% to 3%. They were each edge's own tally of sizes, a second and quicker rate in every report, and dealing a segment at the margin, which also cost 8% to 13% more messages.
The last shows on links with five sharers, where the policy is now no better than f8b4096. Reporting what a retry has taken gained 2.5%, but without it a full link said that quota was on its way.
The policy is no smaller for all this, at 2,455 lines against 2,329.

## Messages

Messages to move quota fell by 15% to 29% on the scenarios, in part because they now go to steward machines. But grants are now committed at once, so Raft sends more, and the total is level at 1.0 to 2.0 a request.
A request on a thin link costs an ask, an answer, a commit and a return, and a band that would save them is slack that admits nobody. Messages three times dearer saved 8% of them, for 1.6% more false rejects.

## An untrusted disk

After a power loss an edge's quota is fenced, and its sessions must renew out of the rest. A sole sharer held three quarters of what was free, so the rest was too little. It now keeps its quota within 55% of the link while the link
is under 45% full, and holds at most a tenth of the link above that. It always keeps two of its largest requests, since promise 5 comes first. The same cap on the sum of a shared link's slack was not built: it would make most links tight from 45%.

## A leader's memory and time

Every link had arrays for all 256 grades and 128 classes of size. They are now sorted lists of those in use. An idle link with one sharer takes 1.8 KB and took 9.7, and one with ten takes 7.1 and took 20.6.
A report costs 5 to 8 µs with 10 sharers or 1,000, which is about 1 µs more.
