# What a dark region freezes

## The problem

Twelve edges in three regions shared 100 Gbps. One region reserved 22 and lost power, and the others were refused with half of the link or less reserved.
A silent edge's quota is frozen until its horizon, and the policy had dealt two thirds of the free capacity out as slack, most of it to the busy region. Each dead edge held 17 Gbps behind an uplink of 10.
Slack was priced only by the rejects and messages that it saves, so on a roomy link it cost nothing.

## What each change gives

The figures are the Gbps reserved in all once the others are refused, on two seeds of `TestADarkRegionLeavesMostOfALinkToTheOthers`. The aim is 85.

| | 4 edges, uplinks of 10 | 4, of 100 | 4, of 100, busy in turn | 12, of 10 | 1, of 100 |
| --- | --- | --- | --- | --- | --- |
| Before | 49, 49 | 49, 49 | 52, 52 | 44, 46 | 88, 88 |
| No more than the edge's other links let it spend, alone | 82, 82 | 49, 49 | 52, 52 | 45, 46 | 88, 88 |
| That, and a region's bands are dealt within 6% of the link | 90, 90 | 90, 90 | 82, 85 | 91, 91 | 94, 94 |
| **Those, and bands that were dealt earlier are recalled** | 91, 94 | 91, 94 | 90, 90 | 91, 91 | 94, 94 |
| The last two alone | 91, 94 | 91, 94 | 90, 90 | 91, 91 | 94, 94 |

The uplinks looked like the cause, and they are only a symptom: bounding by them mends one case of five, and not enough. The bound stays, because such quota is of no use to anybody, and it also holds on a link within one region.
The steward works it out from the plan, so no message grows. An edge that holds all that it can spend is told never to ask, or a full uplink would cost a message for each request.

I first only narrowed the bands as they were dealt. But a quiet edge never asks for a new band, so demand that moves through a region left a wide one behind at each edge.
The steward now sums what it has told a region, and recalls the stale bands once that is a quarter too much.

Only bands and surge buffers are narrowed. The stock below them prevents false rejects under steady demand, which is a promise, so on a thin link a large region can still freeze more.

| Weighed and not built | Why not |
| --- | --- |
| An equal part of the region's share for each edge | With 100 edges in a region, the one that turns hot gets a thousandth of the link. |
| One bound on all of a link's slack | With three regions it takes three times as much from an edge that is cut off. |
| A least price for slack | Buffers grow with the rate of requests, so no price bounds them. |

## What it costs

Nothing was tuned on these seeds or workloads. The only constant is the 6%, which was 7% until the third column above failed.

Twelve edges in three regions share one link, each with 17 requests a second of 8 Mbps on average, held for 30 s. Ten seconds in, an edge or a region is cut off for 30 s and its demand is multiplied, or one connected edge surges.
These are false rejects over six seeds, before and after. A cut-off edge gets about 3,100 requests at its usual demand.

| | Link 20% full | 50% | 80% |
| --- | --- | --- | --- |
| An edge is cut off, at its usual demand | 0, 0 | 0, 0 | 0, 0 |
| At 1.5 times | 0, 0 | 27, 0 | 607, 433 |
| At twice | 0, 0 | **0, 665** | 1,602, 1,523 |
| At four times | **791, 2,721** | **3,051, 4,554** | 6,400, 6,569 |
| A region is cut off, at its usual demand | 0, 0 | 0, 0 | 0, 3 |
| At twice | 0, 91 | **532, 1,898** | 5,607, 5,615 |
| A surge of 20 times, for 5 s | 0, 0 | 0, 0 | 0, 0 |
| Of 500 times, for 0.3 s | 0, 0 | 0, 31 | 164, 195 |
| Of 2,000 times, for 0.1 s | 0, 198 | **75, 841** | 990, 1,012 |

So a cut-off edge on a roomy link can grow about half as much as before. That is the trade itself: what an edge can spend while it is cut off is just what it freezes if it is dead.
My first workload showed no cost at all. It loaded the edge that was to be cut off before all the others, and the cost appeared once that order was shuffled.

Sixteen scenarios at 24 edges, on two seeds, had 1,017 false rejects before and 983 after. Their rebalancing messages changed by between 5% fewer and 9% more.
`evening`, `longtail`, `kickoff` and `stadium` at 150 edges had 5,051 and 5,039, with messages within 4%.

## An edge that is overdrawn

After a break, restored reservations count against a quota that begins at nothing. A band would vanish into that debt, and the edge would ask again until it had emptied the pool and still admitted nobody.
So it gets all that it lacks, or nothing. The estimator reported a want only when it rose, so one that shrank to fit went unheard. It now reports that too.

## `LINK_FULL` on an empty link

With classes, a request for 99% of an edge's own link was refused. I suspected advice that outlived a release, but the very first request failed too.
An edge keeps 2% of a link as a standby for its important classes, and the steward counts that as used. A request of such a class may take the standby, and still asked for room for its whole rate.
It now asks only for the rest.

## Lean slack stays

An edge that has a link to itself holds little slack there, so that a fence leaves room for its sessions. That was built for the old doubt, and I expected to delete it.
But a break needs the same room: restored reservations renew only once a second quota covers them all. These are the sessions that lapse in
`go run ./benchmarks/recovery/outages -only '^power-loss-untrusted$' -seed 101 -fill F`, where nobody acts.

| | 30% full | 44% | 50% | 60% | 90% |
| --- | --- | --- | --- | --- | --- |
| **Lean up to 45% on any disk, and beyond that on one that is not trusted** | 0 | 0 | 0 | 1,300 | 3,084 |
| Lean only up to 45% | 0 | 0 | 2,359 | 2,496 | 3,081 |
| Never lean | 995 | 2,079 | 2,252 | 2,634 | 3,082 |

Without it, a power loss on a link that is two thirds empty would drop sessions. So both parts stay.
