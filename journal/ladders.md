# Slack goes where it prevents most false rejects

## The problem

The starting design gave each edge a band: what covers one refill, then a part of the rest by the root of its rate. On
uninett2010 it had about 810 false rejects in 40,307 requests ([baseline](baseline.md)), on links that were only 82-85% full.
The instant floor has 107. Bands leave half of the free capacity in the pool, where it admits nobody; when there is too
little for all, they shrink every edge's slack alike, until nobody can admit a large request; and an edge's rate is never
revised while it is silent.

## The idea

Treat it as stock-keeping. Each edge reports its pace, its request sizes and its refill time. From those the steward builds a
ladder: the first 8 Mbps lets in four requests in five, the next 17 the rest, the next 25 covers a second request during a
refill, and so on. Each rung has a worth in false rejects a second for each kbps. One price clears all ladders against the
free capacity. A wider band saves messages, so width is bought at the same price, given a cost for a message.

Two things follow without being written as cases. On a thin link the quiet edges get nothing and the busy ones a whole large
request. On a roomy link the rungs are soon filled and nearly everything goes to width, so it is silent.

The sums are kept in 256 buckets by worth, so a report costs the same with 1,000 sharers as with 3. Recalls go only to the edges
with most excess, until the pool has enough, and not to everyone.

The first version had 181 false rejects on uninett2010, and none on `steady` at full size.

## The workloads tuned on

The built-in scenarios turned out too easy to tune on: most had under five false rejects a run. So tuning used seeds 1 and 2 of them
at 12 to 100 edges, uninett2010 itself, and generated traces that are not kept in the repository:

| Name | What it is |
| --- | --- |
| u | uninett2010's map and rates, drawn afresh for 150 s with no surge |
| 400, 300, 200, 100 | one link of that many Gbps, 300 Zipf sharers, 94-94.5% full, holds of about 9 s |
| 10, 2 | 10 Gbps with 12 sharers at 93%; 2 Gbps with 6 at 88% |
| fast | 12 Gbps with 12 sharers at 92%, holds of about 1 s |

So uninett2010's trace is not a held-out result. Only the built-in scenarios at seed 202 are.

## What was tried

False rejects a million, in the model steward at 10 ms. Each row changes one thing from the row above it unless it says otherwise.

| Change | u | 400 | 300 | 200 | 100 | 10 | 2 | fast |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Instant floor | 2,905 | 0 | 0 | 0 | 16,696 | 0 | 7,190 | 0 |
| First ladders | 4,576 | 55 | 428 | 2,294 | 15,605 | 509 | 13,074 | 6,453 |
| Each cushion split in two, its foot worth more | 4,349 | 49 | 284 | 2,040 | 15,436 | 285 | 12,289 | 4,988 |
| 3% of free capacity kept in the pool, not 10% | 4,003 | 28 | 183 | 1,362 | 13,771 | 236 | 11,008 | 4,281 |
| Smaller cushions; 90% of width dealt, not 70% | 3,714 | 15 | 122 | 1,066 | 12,997 | 161 | 10,485 | 2,096 |
| No fixed reserve in the pool at all | 3,678 | 6 | 110 | 891 | 12,393 | 112 | 10,433 | 1,987 |

**The wrong guess was the pool.** I expected a reserve to pay for itself, since an ask served from the pool takes one round
trip and one that needs a recall takes two. Every cut improved every workload. Edges sit below their targets often enough to
leave a pool anyway. Likewise, every safety margin that I took out of the cushions helped: on a tight link, one edge's margin
is another's first rung.

No gain, so not kept:

- A second ask before the first is answered, at every admit: no fewer rejects, and 15% more messages. An edge asks again
  only when it has used half of what it had.
- Messages at a tenth of the cost: 15% fewer false rejects for 37% more messages, at that stage. At a fifth of the cost, later, 5%
  or less for 30% more.
- An equal share of width for all edges, against surprises: no difference on `sizes` and `bursts`, worse on `slow`.

Then each part was switched off in turn:

| Without | uninett2010 | u | 300 | 10 | Kept? |
| --- | --- | --- | --- | --- | --- |
| (nothing) | 3,796 | 3,572 | 110 | 112 | |
| Grants pushed unasked when the link eases | 5,160 | 4,691 | 122 | 434 | Yes |
| Fading the pace of a silent edge | 4,242 | 3,567 | 140 | 137 | Yes |
| Lending the link's request sizes to edges that have seen few | 4,143 | 3,740 | 113 | 174 | Yes |
| Raising the low mark of a wide band | 3,771 | 3,554 | 125 | 112 | Yes: `wake` went from 0 to 17 |
| Reporting early when the pace rises | 3,746 | 3,487 | 110 | 149 | No; none at 40 ms either |
| Widening the band of an edge that hands back | 3,697 | 3,589 | 104 | 124 | No: it cost up to a sixth more messages |
| Restarting the pace on a threefold change | 3,573 | 3,536 | 95 | 99 | In part |

The last one surprised me: the change detector did harm, because each restart rests on only eight samples. It now fires only on a
sixfold rise, which `bursts` at 40 ms needs (331 with it, 505 without). Differences under about 5% here are noise.

## Found by tests, not by scenarios

- A restarted edge read the new leader's blank advice as "nothing is free", and handed back all its slack. A real-process test
  caught it. Blank advice now says nothing.
- A cut-off edge handed what its clients released to a steward that could not hear. It now asks before it hands back, except for
  a few returns on a link where it frees a lot. That cost no measurable messages.
- Fuzzed signals showed that one edge could bid for far more than its cap would ever let it have, and so price everyone else out.
  Ladders now stop at the cap, and sizes at the link's capacity.
- Renewals carried late news of use, and set off a few messages seconds after a link went idle. A Deal now sends nothing unless
  something asked for it or the books changed.

## What is left

A link just on the safe side of thin is not free of false rejects when its holds are short: about 100 a million on "300", and 1,600
on "fast". Two large requests in hand are too few for a busy edge, which sees several in one refill. The floor has none there only
because it has no delay. A shorter refill is the one lever that I found.

## What the first held-out run found

Seed 101 at full size met most targets, and showed two faults that no run at 100 edges had.

- `slow` had 11,753 false rejects, for as long as the steward was slow. The edge never learnt that a refill now took 300 ms. Trips were not timed once a
  message had been repeated, nor while asks overlapped, and a hot edge behind a slow steward always does both. Timing by sequence number gave 2,145; believing two
  slow trips running, 1,516; asking for more each time the wait for an answer doubles, 1,237. The first 300 ms cannot be saved. Pairwise, with no steward, had 409.
- `sizes` had 13 settled false rejects a million on links that are not thin, most of them on links with one sharer. A 1 Gbps request had been rejected, and the guard
  for its retry turned small requests away, though no slack had arrived to guard. Guarding only what is there, and at most three holds, left none.

That made 101 a tuning seed, so the published figures are from 202.

## Messages against false rejects, on thin links

uninett2010 needs 1.1 messages a request, against a target of 0.5. Of its messages, 46% are asks and their answers, 21% returns, 19% recalls and their
answers, and 13% grants sent unasked. Few are wasted: 3% are answers that grant nothing, and 5% belong to recalls that find nothing. So the only lever is the price of a message.

| Rejects that a message is worth | uninett2010 | A fresh 90 s of its traffic |
| --- | --- | --- |
| 0.00001 | 136 (1.53 messages a request) | 504 (1.45) |
| **0.0001** (shipped) | 143 (1.12) | 510 (1.05) |
| 0.001 | 173 (0.81) | 601 (0.74) |
| 0.01 | 230 (0.56) | 784 (0.50) |
| 0.02 | 237 (0.50) | 853 (0.45) |
| Pairwise | 395 (0.49) | 1,287 (0.45) |
| Instant floor | 107 | 361 |

The target for messages can be had for two thirds more false rejects. Those matter more, and the whole network sends under 2,000 messages a second, so the price stays.

Nor is there much left to tune. A longer memory for the pace, no fading, other worths for the second rung and no share for the pool each moved three fresh traces
by 5% or less in all. A refill of 0.5 ms took one from 414 to 341. The target of 0.1% is under half of what the instant floor has there.

The shape of the ladder did have more to give: see [whole sizes](whole-sizes.md), which also changed the price of a message and the cushions.
