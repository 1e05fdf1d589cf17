# A second reading of the checks that changed with feature version 6

A model that wrote none of them read the changes since f3e7481d against that commit's guarantees. The verdicts come from reading.
It covered the simulator's checkers, the judge, most of chaos and of the audit's verdicts, and under half of the changed unit tests. The Spin models were not read.

| What asks less than before | Verdict |
| --- | --- |
| The first class may be told `KEPT` after a stranding | It was too wide. Now any class's `KEPT` needs something stranded for that very link, of a class that goes first, within 10 s of that or of the last fault. Promise 5 was widened with it, to the same class and to planned outages. |
| The judge and the audit count no false reject for room that is owed | Follows that wider promise, so figures with cuts do not compare with earlier ones. The judge ties it to link, class and 3 s. |
| `checkOwed` accepts any bound of the link that is 90% full | Any bound is right. It now wants the promise's 95%. |
| Cover allows for the float, by the ledger's own caps | Sound, since it is also held to the committed pool or to what is withheld. Only the audit states the 2% by itself. |
| `checkGains` allows new arrears, and lost grants | Both record what an edge may hold already. This reading took the float to be allowed at each commit, when [none ever was](checking-lost-grants.md). All edges together may now gain what the withholding has lost. |
| `passesForTrusted` spares a disk whose trust was withdrawn | A real gap, which the known issues keep. No node can tell it from a trusted blackout. |
| An overtaken leader's slack is not counted | Sound: any later answer of it fails as `usurper`. |
| A half may break while unpaired, and a pair after `put-back` or a give-up | The first is needed. The second lasts for the whole run, which is too long. |
| `replaceAlone` skips pairs, and `moveInTurn` wants no `closed` of them | Lone edges are held as before. |
| The lost-disk replay has uplinks three times as wide | An easier workload for a test that failed. Its reason is plausible, since a fence needs room beside it, but the tight case is no longer tested. |
| The test of retired voters waits for a survivor with every commit | Fair, since it destroys a majority. It shows that followers may lag more. |
| The audit's `unbacked` counts what is withheld, and on a moved link in unsettled time all that is lent | The first is sound. The second leaves it nearly blind there. |
| The audit lets a call wait after both halves died, and `stale-vote` passes an earlier leader for 2 s | The first is fair. The second was not read. |
| The test of a split no longer wants the root to keep a block | Fair: that is not promised. |

No author listed these:

- A link that is planned out counts as having been cut. `check.narrow` also skipped forecasts, and no longer does; 1,000 seeds of the outages' series pass.
- The audit's `mayBeStale` and `checkIns` allow for a fault of one half.
