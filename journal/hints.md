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

[The figures](figures-before-0.9.0.md#what-callers-can-do) have the six scenarios at 400 edges, the runs with faults, and real processes.

## A second look

A model tester then tried to break hints. The sections above describe the design before that.

### What it found

| Fault | How it showed | Now |
| --- | --- | --- |
| Each hint for a group fetched the whole stream. | Forty viewers of one 100 Mbps channel fetched 4.1 Gbps. | They share one fetch, which stands for the sum of their rates of requests and ends with the first viewer. |
| Small true hints earned credit for large false ones. | Ten of 1 kbps for each of 600 Mbps kept 725 Mbps of a 1 Gbps link at that edge for good. | A token has a table for each factor of 16 in size. |
| Unlikely hints were reported on links that had nothing for them. | See the messages below. | An edge leaves them out where slack is scarce. |
| A hint fetches no long allowance. | Under `short_ttl`, a hinted 200 Mbps for an hour was rejected, and one for a minute was not. | It stays so, and the manual says it. A hint has no ttl, and an allowance that was raised for a short request would stay frozen if the edge died. |

Two tests could not fail. The gateway's passed without hints, since its first rejection fetched the quota for a later try. The one about a break passed even when the steward gave hints all that was free, since what is lent to an overdrawn edge counts as used. Both fail now without what they test.

On real processes, 900,000 hints in a few seconds, half of them for 30% or 99% of the link, cost three other edges none of 300 requests. Hints were ignored beside 0.8.0, and an edge that had taken some could go back to it.

### Leads that vary

These are counts of false rejects in the run above, with leads from 30 to 600 ms. Plain callers have 397. Each row is one change by itself, unless it says otherwise.

| Change | All hint | Half hint | No hints, beside a new token's huge false ones |
| --- | --- | --- | --- |
| None | 66 | | 429 |
| Unlikely hints left out, as in all rows but the next | 65 | 278 | 410 |
| No table: every hint stands for 4 requests a second | 87 | | |
| The table [smoothed](../experiments/hints/smoothing.patch) over 0.7 standard deviations of the leads; over 1.5 | 147; 250 | | |
| A hint counts 8 times its worth, and not twice; 32 times | 39; 45 | 195 | |
| 8 times, with a table for each size | 48 | | **478** |
| **8 times for requests that have come, and twice for what is assumed**, with those tables | **27** | 196 | 423 |

My guess was that the table was too noisy, and smoothing made things worse. The hints were simply outbid, by slack that was valued for requests which all had hints of their own.
Raising every bid also raised those of a caller that had shown nothing, so only the evidence is weighed higher.

The gain is smaller on other seeds: 24 became 23 on seed 42, and 107 became 87 in the third run below, where a steady 30 ms left 27. Nearly all that remains on seed 41 is on one link, which hinted callers fill to 93% where plain ones leave it at 91%.

### What false hints cost plain callers

The 8% was mostly chance. These are false rejects, and messages a request to move quota, when another token gives a false hint for each request.

| `evening` | No hints | Before | Now |
| --- | --- | --- | --- |
| 200 edges, seed 41 | 397; 0.64 | 429; 1.17 | 418; 0.92 |
| 200 edges, seed 42 | 307; 0.53 | 306; 1.08 | 309; 0.83 |
| `--edges 100 --rate 6000 --hold 16s --duration 12s --seed 51` | 1,107; 2.61 | 1,125; 4.28 | 1,091; 3.22 |
| Together | 1,811 | 1,860 | 1,818 |

### Processor time

`BenchmarkHint`, on a busy machine, took 3.3 µs for a Reserve and its Release, and 6.1 µs with a hint before them. A hint that replaces another took 2.5 µs, and an ignored one 0.8 µs.

I also counted what plain requests pay for everything between 029cd803 and 7b11a17b: hints, the standby, the trial mode and forecasts. Under Valgrind's cachegrind, the core's packages went from 17,405 to 17,674 instructions for a Reserve and its Release in `BenchmarkReserve/plain/15000`, which includes the backups.
That is 1.5%, or 2.9% with the collector and the simulator. The number of allocations is the same. No function added more than 50 instructions, and the selective wait and hints together added about 40.

`benchmarks/edge beside` ran both builds on one core of a quiet machine, three times. Saturated, the later took 1% to 4% more on the stream, -1% to 5% over unary gRPC and -2% to 12% over JSON. At 250 a second it took from 7% less to 5% more. No one commit is worth undoing for that.
