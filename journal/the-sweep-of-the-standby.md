# The failures of the chaos sweep, while the standby was built

Chaos ran without a break on the newest commit, in batches of fresh seeds. This lists every seed that failed since [the sweep before](the-sweep-of-the-front-door.md). A seed replays only on its own commit.

| Commit | Seed | Violation | Whose | Cause, and what was done |
| --- | --- | --- | --- | --- |
| Not committed | 1395 | `ended-early` | Edge | An admit was the last record before a break, so its revision shared a tick with the tail. Once the reservation had been modified, a late call that named that revision got `data_loss`. A Modify now leaves a lasting tombstone for such a revision, which says that the log has had it. The seed was not replayed, but a scripted test fails without this. A revision that was replaced within that same tick, before the break, can still get `data_loss`. |
| Not committed | 2081 | `ledgers-differ` | Chaos | Two of three members committed a plan that withdrew one's trust. That one was put back to before it, and reached only the third, which had missed it. [No node can tell that](the-last-losses.md#trust-that-was-withdrawn) from a power loss. So the operator's word has to hold until the withdrawal has spread: `apply` now names the nodes that lack it, and chaos keeps the word while they could make a majority. |
| ccf65b88, 066c005f | 6030913, 6031476, 6033274, 6033817 | `panic` | Edge | The fix for seed 1395 wrote its tombstone while an atomic batch was only being tried. It is now written with the change. |
| 00d67323 | 6036514 | `stuck` | Replica | A replaced machine told a moved member that its node's replica was gone, and the member never asked that node again. The simulated operator used to step in here. A replica that is set aside now repeats its question to those that were gone too. |
| 15e9ada5 | 6046652 | `overdrawn` | Checker | An edge held a moved link's quota from two stewards, and one was refounded while an answer waited for the disk. The checker added up both stewards' quota only at the answer, and not at the decision. |
| c41bc7d3 | 6048753, 6049111 | `stuck`, `wrong-way` | Loans | Wants deadlocked across blocks, and a new root chose who gives way without the census of an edge that only a deputy knew. Both are fixed. |
| b7580302 | 6083816 | `ledgers-differ` | Replica | Four of five members were put back to before their steward was refounded. The fifth had the later generation, so it answered no probe and passed for silent, although its pongs named the later plan. The plan's changes came out of order, and the old generation elected a leader before the last one was sent again. A probe that needs witnesses now waits while a node with authority names a plan that it misses and answers pings. The seed was not replayed, but a scripted test fails without this. |
| c1797a77, 2ab97657 | 6087435, 6104215 | `panic` | Edge | An order to end fences was logged after a close record. A standby that hands back closes its run while its process goes on, and the run still showed as ready. It now shows as closed, and so refuses the order. |
| 4655de0e, 45d61938 | 6068059, 6079711 | `early-reclaim` | The edge's view | In both, a standby was being removed, and the ledger had its run as closed. The checker learns of a close from the view, which did not show that one. Both pass with the fix above. |
| 4655de0e | 6068242 | `stuck` | Open | A caller asked for 85,000 kbps on four links of three stewards. It was granted three links, and the fourth's steward kept declining. The cause was not found. |
| 45d61938 | 6077657 | `long-step` | Open | One step took many reports and reclaimed a silent edge's quota at three stewards. It was 1.5% over the budget. |
| 4655de0e, ffe92bf0, 45d61938 | 6068354 and seven more | `wrong-way` | Outages | A link was kept from a request that fitted. They were not traced, and none has come on a later commit. |
| cdbd1c15 | 6097670 | `wrong-way` | Open | A planned outage stranded reservations. The cause was not found. |
| 228d45ed | 6060855, 6060883 | `unbacked-quota`, `wrong-way` | The first is [the edge's view](checking-lost-grants.md) | The second was not traced, and has not come on a later commit. |
| 2ab97657 | 6104733 | `stuck` | Open | Nodes that were over ten plans behind gained only two or three a second. Probably a change that overtakes the one before it is dropped, as in 6083816, and a peer repeats them only once a second. |
| cdbd1c15 | 6103740 | `ledgers-differ` | Open | Four of five members were put back. The fifth lacked the last few committed entries, and they elected it within 0.1 s. That resembles the known issue of a member that lags and vouches for those that are put back. Why chaos allowed it, and no witness stopped it, was not found. |

## Three planted bugs

Nobody has given these changes a second reading.

- *A horizon floats* was no longer caught while one edge asked for quota. The edges of the story now ask in turn. With all asking at once it was not caught, so the story is fragile.
- *A vote floor goes below a known commit* now shows first as `ledgers-differ`, and is expected under that name.
- *A replica stays below the highest term that it heard* drops `g.reachTerm(floor.Term)` from `replica/verdict.go`. It was no longer caught, because [a second guard hid it](books-of-the-long-sweep.md#a-planted-bug-that-a-second-guard-hid). It is back on the list.
