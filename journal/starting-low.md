# Starting low

## The problem

A thin link cannot put 25 Mbps at each of 400 edges, but it can often put 2 Mbps there. An `Ensure` with a low last option could already start at that rate, and its repeat could raise it.
I expected that alone to halve the false rejects, as it had in a quick model. The simulator got such callers, with `--lowest 2Mbps`, and it cut them by only a fifth to a third.

## What the rejects were made of

I printed the edge's state at each request that lacked even 2 Mbps, and mended one cause at a time. The figures are false rejects a million, at 200 edges with seed 41 and 6 s. Each row includes those above it.

| Change | `evening` | `rings` | Streams that start low, in `rings` |
| --- | --- | --- | --- |
| Plain callers | 2,828 | 6,640 | |
| A lowest option, with the policy as it was | 2,272 | 4,270 | 3.6% |
| Deal the low rate first | 812 | 2,433 | 4.5% |
| Count a low start as one request | 271 | 1,948 | 5.0% |
| A better rate leaves two low starts | | 700 | 6.4% |
| A rejected stream fetches only its lowest rate | | 660 | 6.6% |
| It leaves three | | 581 | 6.9% |

1. **The steward dealt whole requests.** An edge had either 25 Mbps or nothing. Edges now count the requests that could start low, and the steward puts three steps of that rate at the bottom of each curve.
   The steps above are worth a twentieth for those requests, since a low start is a small loss. With a hundredth, the fourth row's 1,948 became 2,171.
2. **One viewer looked like a clump of three:** the option that was missed, the low admit and the raise. So every edge got a boost after each request, and the boosts took the quiet edges' 2 Mbps.
   A low start now sets a hold, as a rejection does. Its admit takes a part of that, and its raise the rest. The quota for the raise is therefore on its way before the repeat comes.
3. **The first of a real clump took all the slack at its best rate**, and the second found none. On a link with little to spare, a better rate or a raise now leaves some low starts. I had ruled this out, reasoning that the raise would take the slack a millisecond later. It works once the raise obeys the rule too.
4. **A rejected stream held its best rate for a retry.** That stripped a dozen edges, whose rejections then did the same. It hardly shows above, but in a test with 20 edges and 80 Mbps free it took the rejects from 225 of 300 to 7.

None of this touches a link whose callers have no such option. A `Reserve` with options does not count, since nothing raises it.

## What it costs, and what is left

About 7% of streams start low, and two thirds of them are raised, in 11 ms at the median. The simulator repeats only once, so the rest stay low.
A link that is past 95% now admits many more streams at 2 Mbps, so all rejects fall by about half. I first read that new streams carried 2% less, but the judge had left the raises out. In `evening` they carry 97.9% of what the ideal broker does, which raises nothing.

The rejects that remain are on the few links that are asked for more than they have, at 91% to 94% full. There even 2 Mbps for each sharer is about all that is free.
At 400 edges `backbone` misses the aim with 1,239 a million. Two thirds of those are on one link of 16 Gbps with 400 sharers, which had 2.7 Mbps free for each. Low starts had filled it from 79% to 93%, so the gain uses up its own room.
