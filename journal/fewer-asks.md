# Fewer asks cost false rejects

## The problem

On [479 machines](where-the-time-goes.md), moving quota took 0.41 messages a request, and Raft 0.17 more. Each wakes an edge or a steward machine, and the busiest steward machine is the likely limit at 10,000 edges.
Commit 17c7af15 had cut rebalancing by 38%, and its journal said that false rejects did not rise. Over half of that came from returning slack without leave, which lets a cut-off edge lose what it has freed, so that part was not taken.
The rest are six small changes to the prices of messages. I expected them to be free.

## Each change by itself

These are from `experiments/dealing` with 400 edges and seed 51, one run each. Each cell has false rejects a million, and messages a request.

| Change | `evening` | `longtail` | `rings` |
| --- | --- | --- | --- |
| None | 5,175; 0.689 | 4,116; 0.784 | 8,969; 1.232 |
| Push slack only for what it is worth beyond the price, and count the recall | 5,214; 0.680 | 4,135; 0.774 | 8,919; 1.200 |
| Count four messages for a boost, and not two | 5,156; 0.680 | 4,125; 0.777 | 9,047; 1.206 |
| Ask only when the slack that is lacking is worth the messages | 5,154; 0.668 | 4,150; 0.763 | 8,932; 1.206 |
| Price a message twice as dear on a thin link | 5,173; 0.653 | 4,129; 0.743 | 9,007; 1.167 |
| Price it three times as dear on a full link | 5,174; 0.672 | 4,151; 0.771 | 8,819; 1.211 |
| Count a contested request for 0.03, and not 0.1 | 4,950; 0.683 | 4,072; 0.781 | 8,188; 1.214 |
| All six | 4,990; 0.588 | 4,240; 0.682 | 8,144; 1.048 |

So far that is 14% fewer messages and 17% fewer Raft entries, with fewer false rejects too.

## On links that it was not tuned on

The grid's held-out half, with `-seed 5 -callers probe`, is 48 single links in the real simulator. The ratio is the geometric mean of each cell's false rejects over the unchanged policy's.

| | Ratio | Cells over a tenth worse | False after one retry, a million | Messages |
| --- | --- | --- | --- | --- |
| Unchanged | 1 | | 16 | 11.06 |
| A control, with messages 2% dearer | 0.999 | 3 | 20 | 11.06 |
| All six | 1.039 | 9 | 35 | 9.85 |
| Without the dearer messages on full links | 1.033 | 8 | 38 | 9.98 |
| Without the asks that are put off, too | 1.033 | 8 | 27 | 10.18 |
| Only the contested requests' weight | 1.002 | 0 | 23 | 11.05 |

## The choice

**None is shipped.** The control shows that 3 to 4% is not noise, and false rejects matter more than 11% of these messages. The steward machines carried four times the target's rate for each edge without it.

The lighter weight for contested requests looks like a gain of up to 9%. But all rejects rose with it, from 5.10% to 5.15% in `rings`, and from 3.83% to 3.88% in `evening`. So it mostly turns false rejects into true ones, and callers would be refused more often.

The patch is `experiments/dealing/variants/fewer-asks.patch`. It is worth having only where a steward machine is short of packets. Asking leave to return slack, and the answer, are 38% of the messages in `evening`.
No rule can save those for nothing: an edge that has sent a return and heard no answer must count the slack as gone.
