# Behind a slow steward

## The problem

In `slow`, one edge steps up 20x while a refill takes 310 ms. We had 1,050 to 1,450 false rejects, and pairwise 323. About 550 fall before any grant can arrive.
But they went on for up to a second, through two more refills.

The edge measures its pace over at least ten refills, here 3 s, and relies on a test for a sudden rise. That test looked at eight requests, and was skipped
if eight usually came within one refill. So it was off just where it was needed: at a slow refill, or on a busy edge.

## What was tried

False rejects on the shared link alone, 400 edges, the first 3 s after the step. Each of the last four rows changes the second.

| | Seed 2 | 3 | 4 | 5 | Mean |
| --- | --- | --- | --- | --- | --- |
| Before | 995 | 1,172 | 671 | 1,344 | 1,046 |
| **The test waits for as many requests as a refill usually sees** (shipped) | 611 | 875 | 744 | 644 | 719 |
| Ask again whenever the pace has doubled | 662 | 875 | 738 | 644 | 730 |
| The same at 1.4 times | 601 | 794 | 789 | 644 | 707 |
| At double, and a clump counts as spread over a quarter of a refill | 711 | 614 | 921 | 721 | 742 |
| At double, and a fourfold rise is a surprise, not a sixfold | 635 | 729 | 756 | 710 | 708 |

The shipped change also took `bursts` at a 40 ms refill from 822 to 553, on its shared link and gateways. Remembering four refills in place of ten made that worse.

The held-out seed, with whole nodes, bore out only part of this. `slow` fell from 1,446 to 874 at a 10 ms refill, but stayed near 1,200 at 2 and 40 ms, and `bursts` at 40 ms went from
655 to 715. Those runs also have the leader's pacing of entries, which came in at the same time and lengthens some refills.

Pairwise still wins `slow`, since its transfers go round the slow nodes. One way to match it is to let a leader grant from a purse that was committed beforehand,
which makes a refill one round trip. I did not build it: after a leader's death nobody knows who got the purse, so it would be frozen until every sharer had reported,
and the dead leader is usually a sharer. [Cover](cover.md) later took about a quarter off.

## `CUT_OFF` from a leader that is only slow

A run of 1,000 edges on overloaded machines gave 13,252 `CUT_OFF` answers, of which at most 24 were false rejects: the rest were on paths that were full anyway. I suspected that
repeats were feeding the overload. On `contend`'s full link, with its steward's members slowed for 10 s:

| Added to each message | `CUT_OFF` answers | False rejects | Rebalancing messages a request |
| --- | --- | --- | --- |
| 150 ms | 0 | 0 | 0.75 |
| 300 ms | 338 | 0 | 0.75 |
| 600 ms | 5,310 | 1,919 | 0.75 |

The messages do not grow, and the 5,310 are less than two seconds' worth of that link's rejects. An edge says `CUT_OFF` when its ask has gone unanswered for a second.
Saying `QUOTA_ON_ITS_WAY` for longer would only invite retries that fail, so that stays. The cure is a leader with less to do.
