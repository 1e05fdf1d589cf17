# Bursts and mass releases

## The problem

791aa89 looked slightly worse than 7ac18fb in `bursts`, `overload`, `wake`, `release` and on uninett2010. Each figure was one run. Four changes between them could matter, so I undid each in turn,
on the scenario's shared link with a shorter run.

| Undone | `bursts`, 3 seeds | `overload`, 3 | `wake`, 6 | `release`, 4 | uninett2010, 5 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 40 | 16 | 84 | 352 | 737 |
| The pacing of entries | 29 | 22 | 84 | 350 | 740 |
| The wait of returns for company | 39 | 29 | 90 | 366 | 746 |
| Entries at once only to a majority | 41 | 29 | 84 | 324 | 736 |
| The longer test for a surge | 43 | 16 | 84 | 352 | 746 |
| All four | 39 | 13 | 94 | 330 | 772 |

So most of the loss was noise. Pacing does cost `bursts` about a third, which a second set of runs bore out (50 against 32). The lazy followers may cost `release` 8%.

## Bursts

| Change, each on top of the last | Four runs | The busiest node's messages a second |
| --- | --- | --- |
| With [cover](cover.md) | 50 | 1,320 |
| 200 entries may leave unpaced, not 50 | 39 | 1,362 |
| A fourfold rise in pace is a surprise, not only a sixfold | 29 | 1,391 |
| Cushions for one refill, with the other changes of [whole sizes](whole-sizes.md) | 30 | 1,271 |

A leader that is always busy is paced as before. The burst is eightfold, and edges in the middle of one were still reporting their old pace.

## A mass release

Every false reject was a toll that outlived the release by 16 to 20 ms, where two hops take 4.7. An edge asks before it hands much back, so it spoke after its first few releases, and then waited for the answer
while it freed the rest. It now speaks again whenever its spare slack has grown fourfold. That took a run from about 88 false rejects to 22-39, and those with a toll now end within 6 ms.

I had suspected the steward. Letting the sweep that lifts a toll skip its wait changed nothing (134 in six runs), nor did sending that word without a grant (131).
