# Slack in whole request sizes

## The problem

uninett2010 had 0.38% false rejects, the highest rate of any workload, and on small thin networks the token was level or better.
[Ladders](ladders.md) had ended with "nor is there much left to tune". That was true of the constants.

I printed, at each false reject, every sharer's slack and target. Four in five were by design: the edge's target was below the request.
And the slacks looked like 27, 9, 21, 7 and 27 Mbps, where callers ask for 8, 15 or 25. A slack of 21 admits no more than one of 15, and
27 no more than 25. By eye, a quarter of the free capacity admitted nobody.

Three things made that waste, and **no one of them showed alone**, which is why tuning had missed them:

1. The ladder knew two sizes, each a quantile of 32 requests.
2. The last rung was dealt in part.
3. Every edge got a band 1 to 3 Mbps wide. Any request crosses that, so it saved no messages.

## What was tried

Three fresh 60 s traces on uninett2010's map (270,000 requests), whole nodes, 10 ms. "True" figures were fed to the steward from outside, to
see what learning them could be worth before building anything.

| Change | False rejects | Messages a request |
| --- | --- | --- |
| Before | 1,067 | 1.13 |
| True sizes | 1,035 | 1.12 |
| True paces | 1,057 | 1.07 |
| Both, with a 0.5 ms refill and messages a hundred times cheaper | 795 | 1.74 |
| True sizes, whole rungs | 966 | 1.13 |
| True sizes, no narrow bands | 937 | 1.37 |
| Whole rungs and no narrow bands, with the two quantiles | 996 | 1.35 |
| All three, the last rung rounded to the nearest | 866 | 1.38 |
| All three, rounded down | 813 | 1.38 |
| The same with smaller recalls, and messages ten times dearer | 813 | 1.16 |
| **Sizes learnt, as shipped** | 831 | 1.15 |

After the second row I nearly gave up on sizes. That was the wrong guess.

**Learning the sizes.** A report has a fixed form, and an old node refuses a longer one, so a histogram could not be added. The field for the usual
size now carries one recent request, another each time. The steward tallies those by edge and by link. That did as well as the true sizes (795 against 790
at that stage). Counting the link's tally as 10 or 100 of the edge's own samples, not 32, changed under 5%.
On uninett2010, five seeds: 737 before and 600 now. With the samples that an old edge would send it is 613; an old leader that gets the new ones has 828.

**The price of a message** went from 0.0001 to 0.0005 rejects, since a band now costs one mean request less. On a full link it went from 0.1 to 1. That took
`steady` at 100 edges from 0.19 to 0.13 messages a request, and it carried as much.

**Cushions** had been sized for one and a half refills. For one, they gave as few false rejects and 7-15% fewer messages on tight links. For three, `bursts` doubled.

## What failed

- **Charging bands as one sum.** I first took the strides off the total width. Idle edges' strides then paid for a hot edge's band, more was advised than was free, and a retry
  found nothing to recall. A test of the last slot on a link caught it. Shrinking all bands alike was exact, but sent 15-26% more messages. The market now counts each band from the
  price at which it opens, and a new test checks the sum.
- **No band at all below a stride.** After one 9 Gbps request, the other edges had nothing for one of 8 Mbps. Another old test caught that. A thirty-second of the band stays.
- **A queue for the steps of the last grade**, so that some edges get theirs whole: 5% fewer false rejects for 3% more messages. It can also advise more than is free. Dropped.
- **Only whole steps, but for the first.** At full size, `sizes` went from 3 to 9 settled false rejects on links that are not thin. An edge alone on a link had not yet sampled its
  rare 100 Mbps, so its next step led to 1 Gbps, and it got none of it. A rung that more than doubles the slack is now dealt in part: 9 became 4 on four runs of 40 edges.
- **A pace that remembered a burst for ever.** Not new, but seen in the same printout: edges with 3 requests a second reported 50 or more, seconds after their standing reservations were placed. The
  count that an estimate rests on grew in a burst and never shrank. Fixing it gains about 4% on thin links, and costs a few in `bursts`, where the wrong memory was of use.

## On traffic not tuned on

The first three rows are new traces on uninett2010's map, though I had looked at most of them while choosing between late variants. The seer is described in [rivals](rivals.md).

| Workload | Before | Now | Token | Seer | Messages a request: before, now, token |
| --- | --- | --- | --- | --- | --- |
| Its own sizes, three traces | 1,174 | 926 | 1,851 | 458 | 1.12, 1.16, 2.27 |
| Each edge has sizes of its own, and changes them halfway | 1,337 | 706 | 1,147 | 544 | 1.20, 1.33, 2.37 |
| Log-normal sizes up to 200 Mbps | 1,439 | 956 | 1,050 | 566 | 1.11, 1.32, 2.28 |
| `mesh`, 48 edges, 10 s holds | 414 | 298 | 488 | 229 | 0.77, 0.71, 0.60 |
| `shift`, 24 edges, 20 s holds | 253 | 195 | 283 | 151 | 0.38, 0.35, 0.61 |
| `steady`, 12 edges, 20 s holds | 329 | 266 | 360 | 218 | 0.27, 0.26, 1.14 |
| `contend`, 24 edges, 5 s holds | 6,836 | 6,141 | 5,067 | 4,182 | 1.89, 1.97, 0.68 |

On one thin link with 300 sharers (`flap` with 40 or 60 s holds) there is little or no gain: there the cushions decide, not the first request.

## What is left

The seer has 0.16% on uninett2010, so I do not think that any dealing meets 0.1% there. On the three small networks it has over half of the token's, so that target is out of reach too.

The token still wins the last row. There, hundreds of rejected requests a second each hold slack for 50 ms, for their retries, and that keeps the link under 95%. Without
holds (`--policy unheld`) it is 4,853, but three retries in four fail, and the token loses half. With them, under 1% do. A caller whose retry succeeds has been served, so the holds stay.
A `retryAfter` of three fifths gave 8% fewer there and no more failed retries. I left it, since real refills vary far more than simulated ones.
