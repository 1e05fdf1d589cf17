# The sharing policy, as of 0.7.0

These are the policy's rules in one place, with their reasons. The other entries on [sharing links](README.md#sharing-links) have the measurements behind each.

## How capacity is shared

There is nothing to tune. Each edge measures its request rate, its request sizes and its refill time. It leaves out a request that could not fit, and forgets a rare large one after ten minutes.
Each steward checks those rates against the requests that it hears of, and learns how soon a request follows another, or a release.

| State of the link | What happens |
| --- | --- |
| Roomy | Every edge holds at least the link's largest request, however quiet it is. Above that it gets a wide band, and speaks only when its slack leaves it. Busy edges also get a buffer against a surge, an election or a partition. About a third of the free capacity stays with the steward, and a band and buffer take at most an eighth of the link. Where several regions share it, one region's take at most 6% together, so that its blackout freezes little. No edge is dealt more than the other links of its paths can carry. |
| Tight | Free capacity goes where it prevents most false rejects, in the sizes that callers ask for. An edge that has just had a request holds more while its clump is likely to go on, and briefly keeps what a release frees if callers tend to ask again. Under 93%, small requests count for a little more than large ones, and those that also cross a link past 95% count for a tenth. |
| Full, from about 96% | A request that finds no slack gets `LINK_FULL`, and nothing is fetched for it. Retries would otherwise take all the slack, and every request would have to wait. At most half of an edge's requests are refused so, but quiet edges do get worse odds than busy ones. This stops when the link eases, or the steward stops answering. |
| Overloaded, from about 97.5% | Every edge also turns requests away with the probability that one central counter would give for their size. The link keeps up to 4% free for fair odds. |
| One sharer | Up to a fill of 45% the edge's quota stays within 55% of the link, or of what [fences](../docs/concepts/recovery.md#unclean-recovery) leave of it, so that all of its sessions can renew after a lost disk. It goes past that to hold one large request, once two of that size have come within ten minutes. Past 48% it holds about three quarters of what is free, or up to a tenth of the link if its disk is not trusted, and at least two of its largest requests. It can use that while cut off. |

Quota for moves after a fibre cut, and for the more important classes, comes before all of this. A request that cannot fit is told that
quota is on its way at most once in a row, and then that the link is full.
Retries that do not all fit take turns, and the steward recalls what the others have gathered. One that has waited four times `retryAfter` is served out of turn, by an order of edges that all stewards share,
so requests that cross the same links cannot wait for each other.

## Other policies

`--policy` runs another way of sharing on the same trace. These write nothing to disk and survive no fault.

| `--policy` | What it does |
| --- | --- |
| `seer` | Deals all free capacity before every request, with no delay, knowing each edge's requests in the whole trace. It cannot be built. |
| `floor` | As `seer`, but gives the busiest edges their largest request first. |
| `token` | A token goes round a link's sharers, and each resets its slack when it arrives. |
| `pairwise`, `pairwise-eager` | An edge that runs low asks the sharer that it believes richest. |
| `bands` | Stewards deal by the root of each edge's demand. |
| `static` | Each link is split evenly, once. No quota moves, so the judge fails its runs. |
| `model` | The shipped policy with a fixed commit time. |
| `unheld` | As `model`, holding no slack for retries. |
