# A toll on full links

## The problem

Rejects on a full link are not false, but three other targets live there: fair odds for a newly hot edge, 99% of the ideal broker's
bandwidth, and at most half a message a request. Left to ladders alone, a full link fails two. On `contend` at 100 edges the hot edge's
odds were 34 points above the ideal broker's and the others' 18 below, at 0.56 messages a request; `overload` sent 1.14.

The starting design had tried shedding a share of requests everywhere, and found it fair but wasteful: 22% rejected where the ideal
rejected 13%. The reason is that one central counter does not shed evenly. Its free capacity wanders near zero, about exponentially
distributed, so it admits a request with odds that fall exponentially with size. It turns away few requests, mostly large ones.

So the steward names one figure, the toll, and every edge admits with the odds exp(-size/toll). That leaves a little capacity free,
spread over the edges as bands, and they can stay quiet.

## What was tried

All at 100 edges, in the model steward.

| Step | Result |
| --- | --- |
| Odds = free capacity over a mark; messages priced as on any link | `steady` sent 0.81 messages a request, 98% of them about full links |
| Messages 30, 300, 3,000 times dearer on a full link | 0.48, 0.32, 0.23, with no more rejects. Kept 1,000. |
| The same, on `contend` | Unfair: the hot edge got about 0.77 where the ideal gave 0.56, and the others 0.43 |
| Odds fed forward as freed over asked, corrected by free capacity | Hot edge 14 points high, others 8 low |
| Freed bandwidth measured, not taken as frees times the mean request; a gentler rise above the mark | 3 high, 4 low |
| The mark at most 2.5% of the link, not 2% | 1 high, 3 low |
| A mark of 1.5 large requests an edge, not 2.5 | On `shift`, new bandwidth carried rose from 98.6% to 99.1%, messages from 0.14 to 0.19 |

The first mistake was pricing slack on a full link as if a reject there were false. Edges kept cushions and had no room left for width.

The second was to think that feedback alone would be fair. Quiet edges also lose requests for lack of slack, which the hot one never does.
That kept free capacity up and the toll low, and the hot edge took the difference. Now a rejection for lack of slack counts toward the
toll, and only an edge that is behind its odds asks for more.

The third was subtle. A toll admits small requests, so what is freed is smaller than what is asked for, and the estimate of turnover
came out too high.

## Keeping it harmless

An edge that refuses a request while it holds the slack for it had better be right.

- There is a toll only while at least 96% is reserved, with a further margin on small or lively links.
- It needs two active edges and real turnover, so one edge can fill a link to the brim. A test found that a single release on a full
  link raised a toll that kept another edge from the freed slot. That is why turnover must pass eight large requests a second, and why
  the first three rejections of a new toll are waived.
- It lapses when the steward does not answer.

After a mass release the toll stands until the steward's word arrives. I feared that would cost false rejects, but `release` had 19
with the toll and 25 without. They are answered "link full", though, so callers do not retry them.

## What is left

On a full link that is also thin, edges cannot all hold a request, and the busy ones do better. With 12 sharers on 10 Gbps at 130% demand
the hottest edge was 10 points above the ideal and the others 8 below, and the link carried 97.7% of the ideal's bandwidth.
