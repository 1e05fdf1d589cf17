# Quota that the ledger seemed not to hold

The [long sweep](a-long-sweep-of-version-6.md) and those before it had edges with more quota than their charges, and stewards that raised or took a charge when they may not.
Each seed below was replayed on its own core, with only the checker or the edge's view changed. That leaves its course as it was, so a pass shows the cause.

| Seeds | Check | Cause |
| --- | --- | --- |
| 6101670, 6113041, 6115909, 8000440, 8008701 | `unbalanced` | `checkGains` read the float from books with no ledger, so no lost grant could be recovered on a link that had stopped fitting. All edges together may now gain what the withholding has lost. |
| 7003237 | `unbacked-quota` | What is withheld also covers an unreported fence. The checker capped it by what the next incarnation had heard of. |
| 7060280, 7070274 | `unbacked-quota` | That cap subtracted the charge at a steward with which the edge had not checked in. It now goes steward by steward. |
| 7030891, 7034047, 7007395, 6060855 | `unbacked-quota`, `outlasts`, `over-limit` | A deposed leader heard that the standby was retired. It still confirmed nothing, but showed itself as a lone edge, whose slack counts. |
| 6079711, 6068059 | `early-reclaim` | A run that handed back did not show as closed. Both pass with the two lines of 9a936c52. |
| 7068498 | `leaked` | An edge changed its dealer on a link that was 99.7% reserved, by 65 kbps in each 20 ms. Three such steps were always on their way, for 72 s. |

**One was a bug in what the product does.** In b927d705 8020747, `apply` withdrew the trust in a draining standby's disk, but its start went by its edge's. So a clone continued the log beside the original.
The standby now keeps its edge's setting, which the file can still withdraw by name.

## What was too wide, and what did not work

- The first cure for the fence also spared an unreported account beside one. The view now says which of the two is unreported, and until when.
- The first cure for the slow move lifted the whole deadline while a move gained ground. A second reader refused that. The 95% keeps its deadline, and only the count of the last kilobits waits.
- Pausing a move on a full link would have passed too, but the move would then never end.
- The checker cannot state the float's 2% by itself: the test with tiny limits widens the ledger's caps on purpose, and 101 of its 150 seeds then fail.
