# Hints bid for slack

## The problem

On a thin link there is too little free capacity to put one request at every edge, so no dealing halves the false rejects. What is missing is knowing where the next request will come, and callers often know that a moment ahead.

Commit 17c7af15 had a first design, which was never released. A hint came before all of the other edges' bands, and stood for a whole second. A caller whose hints mostly lapsed lost its credit on that link.
It took false rejects from about 5,000 a million to 9, and had two known issues.

- Hints 300 ms ahead left 1,826 a million, and one false hint for each true one left 4,657.
- One hint for all that a link had free left the other edges bare.

Both have one cause. Slack that waits for a hint is missed elsewhere, by its size times the time for which it waits, and that design asked about neither. A false hint stood thirty times as long as a true one.

## The design

**The edge keeps a life table for each token.** For each 20 ms of age it holds how long that token's hints have stood, and how many requests have come. Their ratio is the rate at which a hint of that age turns into a request.
A hint stands for the highest such rate from one step back to one fetch ahead. So one that is early is not fetched yet, and one that is overdue is given up, whatever the caller's lead is. No credit is needed.
A new token is assumed to come soon, or else to take as long again. That counts for a quarter of one hint. The table is halved after every 256.

**A hint bids like any other slack.** That rate, divided by its size, is in the unit of the edges' curves: false rejects a second for each kbps. The edge reports its hints in classes of worth, a factor of four apart.
The steward gives each class the free capacity that is worth less anywhere else, in whole hints, and tells the edge where it has cut the list. A huge hint bids little for each kbps, so busy edges keep their stock.

**Hints that stand for under one request a second are unlikely.** Together they get a quarter of what nobody would miss. So on a roomy link a hint still holds its quota for the whole second.

These parts come from the first design. A hint is use that has begun early, so it costs no message while slack stays in its band. It guards nothing, and retries come first. A link that rations its retries serves no hint.
An edge keeps 1,024, shared among tenants and their tokens by the rule for waits.

A hint does not go through `barred`, as it did then. That function now takes a request for a restored reservation's ask to renew, and a hint is no such ask. I could not make that do harm in a test. A steward also counts its loans to restored use as taken. Without that, a hint stripped the other edges for a part of its rate.

## What I got wrong

- I first put all hints in classes by worth alone. A flood of small false hints and one large true one then fell into one class, and the large one was served in pieces of the mean size. That is why the unlikely ones have a class of their own.
- I expected the curves to protect busy edges from a huge hint. But an edge that stays within a wide band never says how busy it is, so the steward stripped five edges that it took for idle.
  A hint for over half of what is free now leaves every edge its floor, up to 2.5% of the link. The price is that no hint fetches the very last of a shared link.
- A hint that had been given up on a roomy link kept its quota, since nothing left the band. The edge now says so if that is more than its whole band.

| Considered, and not built | Why not |
| --- | --- |
| One window for each caller, from its shortest lead to its longest | One late request opens it for all, and two programs with one token have two leads. |
| Letting the caller state its lead | A faulty program would state it wrongly, and the edge would still have to check. |
| A table for each link | A quiet link would never fill one. |

## Figures

These are false rejects a million, in `sim --scenario evening --edges 200 --duration 6s --seed 41`, which has 140,396 requests. [A patch](../experiments/hints/callers.patch) gives the simulator the odd callers.
The first design's figures are from another model, with 400 edges and 5,014 a million without hints, so only their ratios compare.

| Callers | Now | Messages a request, to move quota | The first design |
| --- | --- | --- | --- |
| Give no hints | 2,828 | 0.64 | 5,014 |
| Hint 30 ms ahead | 0 | 0.72 | 9 |
| Hint 300 ms ahead | 0 | 0.99 | 1,826 |
| Hint at random, from 30 to 600 ms ahead | **470** | 1.15 | |
| All hint, and add a false hint for each true one | 14 | **2.29** | 4,657 |
| All hint, and another token gives as many false hints | 57 | 1.76 | |
| Half of them hint | 976 | 0.68 | 3,180 |
| Give no hints, and another gives a false one for each request | 3,056 | 1.17 | 5,433 |
| Give no hints, and another gives false ones of 40 times the size, for 2% of requests | 3,056 | 0.87 | |

So false hints no longer undo the gain, though one caller's still cost plain callers 8%, as before. The last two counts are equal by chance. When half of the callers hint, all 976 together are fewer than the other half's 1,414 without.

A lead that varies widely is what remains. Such a hint really must hold its slack for 300 ms on average, and a table cannot know more than its caller does. False hints also cost messages: each is fetched, given up and handed back.

[The manual](../docs/figures.md#what-callers-can-do) has the six scenarios at 400 edges, the runs with faults, and real processes.
