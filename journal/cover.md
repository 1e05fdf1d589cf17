# Cover against surges and elections

## The problem

On separate machines, `stadium --outage` had 257 false rejects on the hot edge, in the 0.4 s after its steward's leader was killed. The link had about 80 Gbps free.
The simulator showed the same, with 500 to 1,300 at 100 edges. Spare capacity went to band width by the cube root of each edge's variance, so 300 idle edges held most of it.
`slow` has the same cause: a 20x step, with a refill of 310 ms, against slack for 20 ms.

## The idea

I first meant to add a rung for an election: an edge's growth for one second. But growth is a small difference between two noisy paces, and it would do nothing for `slow`. So that was not built.

Both cases multiply an edge's pace, by a wait or by a surge. If twice as much is half as likely, the best slack is in proportion to the pace. So cover is a second use of spare capacity,
beside width, and is bought at the same price. It knows nothing of elections.

## What was tried

The shared link alone, with `slow` cut short a few seconds after its step. Most rows are three seeds; `slow` varies by about 100 from seed to seed.

| Worth of cover | `stadium --outage`, 100 edges | `slow`, a run | `bursts`, three runs |
| --- | --- | --- | --- |
| None (before) | 1,628 | 760 | 11 |
| 0.000001, at any fill | 0 | 700 | |
| 0.0001, at any fill | 0 | 490-530 | 41 |
| 0.001, at any fill | | 520 | 86 |

The outage needs almost no price, since idle edges have no better use for the capacity. It also halves that link's messages. `slow` needs a high one, and on a tight link that took the cushions that `bursts`
lives on. So the worth now falls to nothing at 95% full, past which a reject is not false. `bursts` was then level with before (50 against 48 in four longer runs).

- **Idle edges lost width,** and `wake` went from 130 to 188 in eight runs. Dealing 30% of the cover equally helped a little and cost `slow` a fifth. Counting every edge as at least a third as busy as the mean gives 139,
  and costs `slow` nothing. At a whole mean `wake` halves, but the stadium link's messages nearly double.
- **`slow` had a second wave.** A clump of requests counted as spread over a refill, so a pace of 2,000 was reported as 210, and the first grant ran out. It now counts as spread over 10 ms at most. Eight runs:
  4,893 without, 3,806 with, 3,985 with an ask whenever the pace doubles, and 4,017 with both.

| Seeds not tuned on, but for the short runs | Before | After |
| --- | --- | --- |
| `stadium --outage`, 100 edges, six runs | 5,468 | 0 |
| The same, 400 edges, four runs | 165 | 0 |
| The same, 30 and 1,000 edges | 0 | 0 |
| `slow`, the first 3 s after the step, eight short runs | 6,398 | 3,729 |
| `slow`, three whole runs on new seeds | 3,614 | 2,587 |

Those runs have the elections of 791aa89, in which a dead leader is found by its silence.

## What it costs

Slack follows a noisy pace, so more quota moves: `bursts` went from 0.58 to 1.30 of the bandwidth admitted. A roomy link with many busy edges sends up to three quarters more messages (0.043 to 0.076 a request).
A cluster's messages are mostly about its full links, and fell all the same. The most that one edge can hold, and so strand, is unchanged.

On the published seed, `slow` fell only from 874 to 798 (and from about 1,190 to 728 and 948 at 2 and 40 ms), and `wake` stayed at 20. `faults` rose from 1,491 to 1,647, of which 353 are behind its fences.
Cover may be the cause, since slack is fenced with a lost disk. I did not isolate it; on two other seeds the fences cost the same before and after (283 and 281, 204 and 209).
In those two, the busiest node sent a fifth more messages, while all nodes together sent a quarter fewer.

## What is left

The short runs flattered `slow`. In whole ones the link then climbs to 95% with the steward still slow, and the other edges have 100 to 350 false rejects. Sizing cushions by the link's refill time, where an
edge's own is shorter, looked like a cure on two seeds (1,839 to 1,423) and was none on the next four (2,867 to 2,959). Nor were larger cushions, cheaper messages or a larger pool.

Pairwise still wins `slow`. The hot edge has 2% of the link's requests, and needs 5 of the 110 Gbps that are free before any grant can arrive. Dealing all of them by pace, with no pool,
would leave about 350 false rejects, against pairwise's 323. Two other ways were weighed and not built:

- **Refuse large requests while a refill is late,** to admit more small ones. By my estimate that leaves 360. It refuses callers whose quota is there, on a guess.
- **A purse committed beforehand** ([slow stewards](slow-stewards.md)) would leave about 100. It changes the ledger, and freezes the purse when a leader dies.
