# A second reading of the checks that changed after the long sweep

Some failures of [the long sweep](a-long-sweep-of-version-6.md) were the fault of a checker or of chaos itself. A model that wrote none of the repairs read each one,
and asked what could pass now that did not before. The verdicts come from reading.

| Change | Verdict |
| --- | --- |
| No trap holds back a hint's answer. | Sound. The simulator delayed the answer and blamed the node. The check is unchanged. |
| A blackout's dark minority counts a removal that is only in the logs. | Sound. Two of four are no minority, and any leader would commit that removal. |
| A reservation counts on its shown route, unless its edge has since gone back to an older plan. | Stricter about overbooking, and it no longer sees room that is not there. |
| A pair may be unpaired while delayed messages are in flight. | Looser, and fair: such a message is a fault that is still in force. The edge must serve meanwhile, and pair within the same patience. |
| Chaos brings no forecast back as a link. | Sound. No file can give a link such a name. |
| On a link that does not fit, edges may recover lost grants. | Sound. Together they gain no more than what is withheld has fallen. |
| A float is capped by what the edge has heard from each steward, and not from all together. | Sound. Before a check-in only the ledger's caps hold, and the sum is still held to the pool. |
| `FillEveryLink` waits past its limit for a change of dealers that gains ground. | **Refused at first**, since a link that stayed half empty would have passed too. The 95% now keeps its deadline, and only the count of the last kilobit may wait. |
| `CATCHING_UP` passes for a request that waited while its edge lost the time. | Sound. That reason says nothing of the id, and already passed for a request that was taken without the time. |
| `Overloaded` shows nothing about a log's position. | Sound. Such an answer rests on no record. |
| A half need not heed an edge's word about its home, once stewards are on steward machines. | Sound. The guarantee about stolen keys demands that it drops it. |
| An unpaired leader excuses a replaced machine of its edge too. | Sound. A new run did so already. |
| A pair's break may give new sequences to events that its log has. | **Refused at first.** The checker took the product's word for where that begins, so renumbering the whole history would have passed. Now only the last sync's events may move, which is a known issue, and a planted bug shows the bound. |
| A forecast is held to a lower capacity once it fits. | Stricter. Forecasts were skipped. |
| Chaos puts a region back only once an edge is ahead of the members that stay. | Looser: it steers round a real known issue, as its other caller did. The manual now says that the witness must know the last commit. |
| Chaos puts back any disk that knows its trust was withdrawn. A split link's stewards share one float. | Both are stricter. |
| The deposed leader of one story first hears only an edge that missed the election. | Stricter. The old demand follows, and a planted bug is caught again. |
| The audit's `unbacked` counts only what was live since a slow question was sent. | Sound. The books may have been read at once. |
| After a leader's fault, the audit's `usurper` ends its reign at the other half's last refusal. | Too loose alone, since a usurper never refuses. That half's last answer to `GetLead` now counts too. |
| Every `KEPT` needs something stranded lately whose class goes first. | Stricter. The old excuse had no end, and ignored the class. |

Comparing the names of the tests before and after found one that a new file of the same name had overwritten. It is restored.
