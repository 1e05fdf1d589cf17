# An edge's ordinary requests come first

## The problem

Model testers showed promise 5 broken with no fault, on links that are not thin. Each find had its own trigger: a crowd at another link, hints, a burst, a class's limit, a long allowance or two viewers on an own uplink.
All had one cause. Something was served before the slack that an edge needs for its next request, or that slack was capped by a fixed part of the link.

## The rule

A steward already had, for each edge, a curve of the rejects that each further kbps prevents. The **ordinary** slack is the part of those curves that leaves one request in a million to be rejected, and the floors.
Hints and crowds of retries get only what that leaves, and the bound for untrusted disks does not touch it.

A link's only sharer measures the same thing for itself, since it must also give it up within 16 s of a feed's end, which a steward's curve does not.

On a link where half of what is free has not even one request for each edge, the rule protects nothing. Hints do far more with that slack, and still leave no false rejects in `evening` and `longtail` at 150 edges.

The policy grew by about 240 lines, where the aim was none. The new figure for an own uplink cannot replace the older one by levels, which alone tells a long feed from a single peak of the same size.

## The search

`internal/lab/sim/steady` draws 3 to 12 edges and their demand from a seed, and plays 48 s on the shipped nodes, in about a second. It varies the sizes, holds, skew, clumps, hints, waits, retries, classes, `short_ttl`, own uplinks, a crowd at a small link, the refill's time and trust.
These steps are cumulative, on the seeds 0 to 299, which have 561,000 requests that promise 5 covers.

| Step | False rejects | Of those, on own uplinks |
| --- | --- | --- |
| Before | 1,020 | 326 |
| The rule, swamped links, and the sizes that keep coming back to an own uplink | 412 | 302 |
| A limit's share knows its sharers, no guard for a request that had no room, and a prompt raise of an allowance | 146 | 32 |
| Nothing is fetched beside a swamped link, and an idle own uplink is ready for a long request | 98 | 20 |

The second step hardly helped the uplinks. Printing each reject showed why: most were on class limits, whose shares believed that they had no sharers.

On the fresh seeds 10000 to 10799, with 1.38 million requests, it was 828 a million before and is 28 now. Messages about quota fell from 1.98 a request to 1.77.

**The sum hides the worst corners,** since busy fleets count most. A second model tester measured 780 a million on links that are only just not thin and at least 93% full, and 1,900 on uplinks of 4 to 20 requests with 1 to 20 a second.
Seed 232 alone has over 1%: its steward is 40 ms away, its link is 93.5% full, and one edge has 130 requests a second. A third of that remains without its crowd.
What is left on uplinks is mostly a size that the edge has not yet seen come back, at a fill of 35% to 48%, where room to renew wins.
The search has no requests that come in the same instant, and is too short for gaps of over 20 s. That tester found a fault in each.

One version of the search found no reject at all. It read each answer after the node had reused its memory.

## The six scenarios

These have 400 edges and last 6 s. Each figure is false rejects a million over the seeds 91101 and 91102, on which nothing was tuned. Messages are those of a request, without backups.
They ran before the second tester's finds were fixed. Two runs were repeated after that, and were within 2%.

| Disks not trusted | 0.8.0 | 0.9.0 | Now | Over 0.8.0 | Messages |
| --- | --- | --- | --- | --- | --- |
| `evening` | 4,068 | 4,080 | 3,693 | 0.91 | 1.50; 1.60; 1.58 |
| `kickoff` | 7,152 | 7,322 | 6,616 | 0.93 | 2.20; 2.38; 2.34 |
| `backbone` | 4,643 | 4,743 | 4,284 | 0.92 | 1.67; 1.83; 1.76 |
| `rings` | 6,747 | 6,849 | 6,203 | 0.92 | 1.77; 1.99; 1.94 |
| `longtail` | 5,281 | 6,027 | 4,988 | 0.94 | 1.66; 1.92; 1.88 |
| `calls` | 1,408 | 1,383 | 1,207 | 0.86 | 1.36; 1.48; 1.45 |
| All | 4,789 | 4,972 | 4,411 | 0.92 | 1.69; 1.87; 1.83 |

| Disks trusted | 0.8.0 | 0.9.0 | Now | Over 0.8.0 | Messages |
| --- | --- | --- | --- | --- | --- |
| `evening` | 4,047 | 4,092 | 3,796 | 0.94 | 1.50; 1.50; 1.48 |
| `kickoff` | 7,238 | 7,302 | 6,666 | 0.92 | 2.20; 2.20; 2.17 |
| `backbone` | 4,631 | 4,616 | 4,277 | 0.92 | 1.66; 1.67; 1.63 |
| `rings` | 6,757 | 6,787 | 6,247 | 0.92 | 1.76; 1.76; 1.73 |
| `longtail` | 5,188 | 5,278 | 5,000 | 0.96 | 1.66; 1.67; 1.64 |
| `calls` | 1,359 | 1,404 | 1,233 | 0.91 | 1.36; 1.37; 1.35 |
| All | 4,774 | 4,816 | 4,448 | 0.93 | 1.69; 1.69; 1.67 |

The aim was 1.0 without trust and 0.9 with it, so the second is missed. `longtail` with seed 7, on which 0.9.0 had 6,445 without trust and 0.8.0 had 3,743, has 3,912.

## What the thin links gave

Nearly all of these rejects are on thin links, where the rule does nothing. I tried the policy's constants in `experiments/dealing`, on `evening:1 rings:2 longtail:3 backbone:4`, with [a patch](../experiments/dealing/variants/knobs.patch). The noise is about 1%.

| Change | False rejects | Messages | All first tries that are rejected |
| --- | --- | --- | --- |
| None | 1 | 1 | 4.18% |
| More thrift, a heavier bulk load, a smaller pool, a larger prior, a slower fade, sooner retries, larger boosts, more reports, smaller recalls or a longer memory | 1.00 to 1.03 | 0.97 to 1.05 | |
| Messages five times cheaper | 0.99 | 1.18 | |
| A contested request counts for a hundredth, and not a tenth | 0.96 | 0.99 | 4.25% |
| The contested share rests on 2 requests, and not 3 | 0.98 | 1.00 | 4.21% |
| **Both, as chosen** | 0.93 | 0.98 | 4.26% |
| The hundredth, and the last request alone | 0.91 | 0.95 | 4.40% |
| Both, and no guard for retries on scarce links | 0.94 | 0.98 | 4.25%, and four times as many retries fail |

**The gain is a trade, and not better dealing.** A contested request also crosses a link that is past 95%, so rejecting it breaks no promise. Giving its slack to others saves one false reject for about two more of those.
In the six scenarios all rejections rose from 3.93% to 4.02%, and false rejects after one retry from about 3 a million to 8. The bandwidth that is carried and the worst edge's odds are level.
I took it because false rejects are what the brief promises, and such a caller's retry is still served. The row that would meet the aim costs five other rejections for each, and I left it.

What stands in the way is as [before](what-is-left-to-deal.md). Three quarters of the free capacity is already stock at the edges, and a dealing that knew every rate with hindsight would gain only 10% to 20%.
