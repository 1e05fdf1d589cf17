# What is left to deal

## The problem

After [real maps](real-maps.md), five of nine workloads missed "half of 14e712e's false rejects, or 1.5 times the seer's". On machines the gain was smaller than in the
simulator. Background messages were twice their aim, and one edge's odds on uninett2010 were 16 points off with `wait`.

The figures below are false rejects a million from `experiments/dealing`, unless they say otherwise. Tuning used seed 1 of the six scenarios, four traces of a second generator,
and fresh traffic on uninett2010's map. For speed, most runs played only the links that have the false rejects, which agrees with a whole run to about 5% but for the largest clumps.
One run's noise is 2% to 5%. "Before" is 6bd9328.

## What the false rejects are

| Workload | All | Within 15 ms of the edge's last admit | The edge was dealt less | The link had under one largest request a sharer | Free capacity in the pool or on its way |
| --- | --- | --- | --- | --- | --- |
| `backbone` | 822 | 62% | 38% | 81% | 3% |
| `evening` | 285 | 56% | 42% | 86% | 3% |
| `longtail` | 1,367 | 13% | 86% | 97% | 3% |

They are spread evenly over the sizes. Waiting for the pool and slack held for retries make 2% or less. So nothing much is wasted: the free capacity is at the edges, and there is too little of it.

## How few there could be

The seer has no delay, so it says nothing of clumps. A local policy must fix an edge's slack one refill before the request, and the request then needs its own size and all that its edge was
asked for in between. `hindsight.go` sorts every edge's moments by its rate and the time since its last request, learns those needs from the whole run, and deals every free kbps by them.

| Workload | Shipped | With hindsight | The same with no delay |
| --- | --- | --- | --- |
| `backbone` | 822 | 959 | 360 |
| `calls` | 332 | 403 | 179 |
| `evening` | 285 | 298 | 179 |
| `rings` | 617 | 706 | 613 |
| `longtail` | 1,367 | 1,274 | 1,318 |
| `kickoff` | 260 | 187 | 152 |
| Second generator, two traces | 1,953; 3,219 | 1,768; 3,155 | 1,749; 3,005 |
| The same, with clumps of 12 in 30 ms | 3,388 | 2,192 | 975 |
| uninett2010's map | 3,033 | 1,815 | 928 |
| A sparse map with all pairs | 10,731 | 8,292 | 8,051 |

This is a yardstick and not a proof, and the policy beats it four times. But on seven of eleven the policy is within a tenth of it or better, so **better dealing will not halve these**.
On narrow links the yardstick is too kind, since it hands out fractions of an edge and moves quota at no cost.

I got it wrong twice. Fitted to each link's own requests, it promised 113 on `calls`, and that was all hindsight. Then it counted only admitted requests in a backlog, so the policy's own rejects made clumps look small.

## Why machines did worse

14e712e had the same figure on machines as in the simulator, and the new policy had twice as many. So the machines' refill could not be the whole cause. The runs' timelines showed the rest:
the first two seconds had 160 of 783, 133 of about 300 and 293 of about 2,500. A run on machines loads every edge at once, which slows the leaders, and then pauses until the last part is ready.
`-bulk` does the same, and showed two faults that any restart of the callers would also meet.

- **An edge never said that it had gone quiet.** The steward kept the bulk load's rates for silent edges. The first to wake reported a rate averaged over the pause, and lost their slack to the sleepers.
- **A slow refill was forgotten by a sixteenth with each ask,** and a quiet edge asks once in a few seconds. Its gaps were then measured in refills of 50 ms, so no boost was bought. Its callers were also told to wait five times too long.

## What each change gains

Each row takes one part out; `experiments/dealing/variants` has the patches. Means are geometric.

| Part | Measured on | Without | With |
| --- | --- | --- | --- |
| Forgetting a slow spell | Five scenarios, `-bulk -jitter 0.7` | 500 | 469 |
| Reporting a lull | Six workloads, `-bulk -jitter 0.5`; the count in their first 2 s | 622; 631 | 583; 436 |
| Counting large clumps, and not taking an error in the rate for one | Clumps of 12; `rings` | 4,121; 686 | 3,622; 617 |
| A boost for a burst that has begun | Clumps of 12; of those, not thin | 3,622; 269 | 3,363; 214 |
| Keeping what a release has freed | Viewers who change channel within 5 ms, to a new size | 2,655 | 2,435 |
| Not understating a link that gets most of its edge's requests | uninett2010's map | 3,081 | 2,955 |
| Grants that wait 50 ms past the promised fill | Raft entries a request on `evening` and `calls` | 0.064 | 0.055 |

The third row has no patch, since it rewrote the estimator; its `rings` figure includes the other changes. The old estimator let one report count for four gaps at most, and judged gaps by a rate that the clump itself had raised.
It saw a tenth of the requests followed where a third were.

| All together, six scenarios, `-bulk -jitter 0.7` | Before | Now |
| --- | --- | --- |
| A refill of 10 ms | 581 | 519 |
| 20 ms | 915 | 749 |
| 40 ms | 1,367 | 1,149 |

The boosts cost messages where clumps are large: 0.41 a request for 0.29 on that trace's tight links.

## Odds with `wait`

On a link that sheds, a rejected edge may ask again only after a pause, and until then a request without slack is shed. A repeat that came at once fell into that pause and was told that the link was full.
A retry is now never shed, and if it is admitted the edge owes the rejection again. On uninett2010 the worst edge was 18 and 26 points below the ideal broker in two runs, and is now 2 to 5 below.
The furthest above is 6 or 7, on edges with under 100 requests, where one request is worth over a point. With a single retry and no `wait` it is 13, and was 19.

With `wait`, one edge of `longtail` is 6.6 points below, and was 5.7. Most of its requests cross one overloaded link, which sheds from 97.5% while the ideal broker is still filling the rest.

## On workloads not tuned on

These are single runs of the whole simulator at 502fdb3, with a refill of 10 ms. The scenarios have 400 edges and seed 7. The last four workloads were generated after the tuning, by programs that are not in
the repository. `other` and `crowds` are new traces of the second generator, the latter with rare clumps of about 20 requests in 30 ms. `homes` has sessions of channel changes, and `atlas` has paths between all pairs of 90 towns.
Another seed of `atlas` is the sparse map above, and changed nothing in the policy.

| Workload | 14e712e | Before | Now | Seer | Now, not thin | Messages a request |
| --- | --- | --- | --- | --- | --- | --- |
| `evening` | 294 | 145 | 142 | 0 | 0 | 0.84 |
| `kickoff` | 286 | 160 | 152 | 44 | 0.8 | 1.02 |
| `backbone` | 539 | 362 | 351 | 132 | 2.0 | 0.99 |
| `rings` | 2,058 | 614 | 519 | 479 | 1.6 | 1.36 |
| `longtail` | 1,708 | 1,234 | 1,257 | 987 | 0 | 0.91 |
| `calls` | 690 | 405 | 383 | 229 | 0.7 | 0.88 |
| uninett2010 | 3,176 | 3,101 | 3,225 | 1,637 | 0 | 3.51 |
| `other` | 2,395 | 1,740 | 1,720 | 1,233 | 2.5 | 1.13 |
| `crowds` | 8,489 | 8,410 | 6,927 | 1,687 | 1,070 | 1.88 |
| `homes` | 550 | 539 | 515 | 358 | 0 | 0.61 |
| `atlas` | 8,518 | 8,606 | 8,397 | 5,700 | 0 | 2.31 |

uninett2010's figures are 125 and 130 rejects, which is the same within the noise. On `crowds`, those that are not thin were 1,406 at 14e712e and 1,699 before, and the messages were 1.53.

## What did not work

| Tried | Result |
| --- | --- |
| Shrinking a quiet edge's rate toward the link's mean part of an edge's requests | 5% on the sparse map, and 0% to 2% elsewhere. It helps only until an edge has some history. |
| Counting standing reservations as a rate, to rank the edges in a lull | It helped until edges reported their lulls, and then not at all. |
| A reserve in the pool for boosts | 1%, and worse with large clumps once it was a tenth of what is free. |
| A boost after every request where bursts are long | 5% on large clumps, for twice the messages. |
| Taking back a surge's rate as soon as it lapses | 5% on large clumps only. |
| Ignoring a surge that the link's clumps explain | Worse: 300 for 211 on links that are not thin. |
| Quicker windows for the edge's rate, a slower fade, other weights for sizes, earlier second asks, crumbs on narrow links | Each within the noise. |
| Messages dearer past 96% | 5% fewer messages and 5% more false rejects. |
| Messages three times dearer again | 14% fewer messages and 12% more false rejects. |

One way to lower the figure was left alone on purpose. A full link could shed first the requests that also cross a nearly full thin link, since those rejects are not false. That would keep the thin link emptier.
But it would refuse some paths for good, to spare others one retry.

## What is left

- **The refill.** At 5 ms the six scenarios have 381 for 507. Only a grant that needs no commit gives that, and it would save most of Raft's messages too. It needs a purse in the ledger that
  stays frozen after a leader's death until every sharer has reported, so it changes the argument for safety, the model and the checker.
- **Messages.** A request on a link with under two requests free for each sharer costs an ask, an answer and a return. Backups and upkeep alone are 0.3 a request at 400 edges, so 0.5 in all
  would leave 0.2 for what now takes 0.5 to 1.0.
- **Large clumps.** What comes in a clump's first refill must already be at the edge. Twenty requests in 30 ms need more than the two that make a link not thin.
- **Narrow thin links** gained 5% on a long trace, and nothing that the 25 s of uninett2010 can show.
