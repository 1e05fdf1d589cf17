# One invariant, checked at its cause

600,000 seeds and two models passed on f8b4096. An hour of combining features by hand then found twelve kinds of wrong answer.
The harness was changed first, on that unfixed core, until fresh seeds found them too.

## Why the seeds had missed them

| What the harness did | What it hid |
| --- | --- |
| It compared amounts, and never deadlines. | A reservation that outlasted its charge failed only if its edge was then cut off for the whole horizon. |
| It skipped every edge of a link while a refounded steward awaited any. It kept the old capacity meanwhile, whatever `link` showed. | The checker knew better than the operator, so a wrong display could not hurt. |
| It never compared a class's limit with the ledger, followed only the first plan's classes, and allowed the highest limit there had ever been. | Every fault in adding or lowering a limit. |
| Its operator tore down all traffic that the edge did not list, from any incarnation. | That made every attestation true, also of a fence that was never shown and of terms that a merge had got wrong. |
| Restored reservations could read as anything. | Older terms won a merge, and the operator then "tore down" the newer. |
| Runs lasted 20 s, with oscillators within 100 ppm. | An error of 450 ppm needs six minutes to matter. |
| A steward without a majority was refounded whenever any disk had been lost, and a planned move counted as a lost disk. | Planned moves that stopped the cluster. |
| A replaced machine was not booted if its edge founded a steward. | Two ledgers of one steward. |
| Repeats came at a random time within 10 s, with the same `wait`, and a rejection said nothing about an attempt that was still waiting. | An admit after its repeat was rejected. |

## What it does now

`check/cover.go` holds the invariant. For each edge, link and limit, what is live or in hand must fit the edge's committed charges, now and after each of their deadlines.
When a process ends, the simulator opens the process that the machine would start next, with no effects, and counts its slack too. So a boot mark that holds too much fails at the crash, whether or not a start follows.

The operator calls the shipped service. It narrows a real link when `link` shows nothing to drain, and tears down only what was admitted under the fences that `fence end` marks as ending.
An edge in doubt is held to the time that it prints for its restored log. The commands that gather from many nodes use goroutines and real timers, so `refound`, `retire` and the freeing of a dead edge
still read the leaders' views directly, and an attestation is made true with the simulator's own knowledge.

A fifth of the seeds play medleys: three to six plan changes, commands and faults, drawn blindly and aimed at one edge. The summary counts which of 26 kinds have met within one horizon.

## What fresh seeds found on f8b4096

A frequent fault ends a seed before a rare one can show. So each row was hunted with the more frequent ones switched off, in a copy of the harness, from seeds that had not been run before.

| Wrong answer | Violation | Seeds to the first | Found in all |
| --- | --- | --- | --- |
| A new limit's quota is sent before its commit | `unbacked-quota` | 3 | 13 of 200 |
| A waiting Reserve is admitted after its repeat was rejected | `repeat-differs` | 7 | 23 of 200 |
| A disk that is guessed to be physical is cloned or put back | `ended-early`, `unbacked-quota` | 8 | 6 of 300 |
| The monotonic clock moves within one boot | `lost`, `unbacked-quota` | 22 | about 15 of 500 |
| `link` shows nothing to drain after a refounding | `overbooked` | 49 | 4 of 500 |
| Planned moves stop the cluster | `stuck` | 124 | 9 of 500 |
| A slow oscillator stops admission | `stuck` | 235 | 1 of 500; one seed in a hundred is long enough |
| `fence end` ends a fence that it does not show | `lost`, `early-reclaim` | 266 | 9 of 1,000 |
| A Release that only some witnesses heard is undone | `revived` | 1,059 | 12 of 10,000 |
| A limit is added while reservations are being kept | `over-limit`, `unbacked-quota` | 1,334 | 2 of 10,000 |
| The older terms win a merge | `bad-merge` | 2,172 | 8 of 10,000 |
| Kept reservations outlast their horizon | `outlasts` | 2,911 | 3 of 10,000 |
| Two machines of one edge found one steward | `ledgers-differ` | 3,746 | 2 of 10,000 |

Traces were read for one or more seeds of most rows. The counts go by the violation's text, and not every seed was traced.

Three things were not shown:

- **The guess itself** is made by the daemon. The simulator took its result as an input, so that row shows only what a wrong guess costs. The same holds now for the daemon's noticing of another time namespace.
- **A fast oscillator** failed as `altered` in 10 of 2,000 seeds, minutes into a cut, which fits a ttl that comes out over 250 ms too long. That ends the seed before bandwidth is reused early.
- **The wrong event of seed 770004941** did not recur in about 24,000 seeds. It needs an edge with no steward at all that starts twice from one closed log, with a reader of its events. A script has it.

## Wrong guesses

- The check of restored terms first found nothing in 6,000 seeds. A process that is still restoring starts its clock at its old log's time, so its life seemed to cover every restored log, and the check stood aside as unsure. It is now counted, and a sweep in which it never applies fails.
- Splitting an edge's witnesses at random found nothing in 6,000 seeds. The plot has to put different stewards' leaders on the two sides, and the edge needs a reservation with each steward alone.
- Judging which fence was shown by its "last heard" time gave false alarms, because that time is worked out from the present `max_ttl`. Fences now have names.
- The process that a stopped machine would start may have a newer plan than any that is running, and so be free of a limit. Such a one is not counted.

## What it found in the rebuilt core

| Fault | How often |
| --- | --- |
| A leader recalled slack on a frozen link, the edge gave none, and the two repeated that without pause. | 3 in 4,500 seeds, as `storm` |
| A steward other than the Arbiter could not be refounded on one steward machine. | 4 in 600 |
| A link was raised and lowered within 50 ms. Its ledger still had the first, lowest capacity, so `link` showed nothing to drain, and the ledger then passed through the highest. | 1 in 12,000 |
| Ending only the latest fence made an earlier fence's restored reservation ordinary, with a stale expiry. | 1 in 12,000 |
| Two runs from one closed log, heard by different stewards, each admitted one Reserve at a different option. | 2 in 200,000 |
| Both members of a pair were started twice from closed copies, and there were two ledgers. | 1 in 200,000 |
| An edge that took over a closed log kept a link marked as down, which nobody could then declare up. | 1 in 200,000 |
| After the monotonic clock was shifted back within one boot, reports were numbered lower than before, and the edge stayed cut off. | 2 in a second 199,010 |
| An edge that had just restarted showed no fence, and an order that named none then ended one. | 1 in those |
| An edge that was freed while dark, and then retired, listed its dropped reservations when it booted. | 1 in those |
| While two fences were being ended, a kept reservation was covered only by the one that ends too soon. | 1 in those |
| A leader waited for ever to remove a member, because the third was silent. | 2 in those |
| A steward lost a commit when one member ran twice from a closed copy and another was put back. | 1 in those |
| With tiny limits, a closing run began one compaction after another, and never sealed its log. | 9 in 3,000 |

About as many failures were the harness's own. Three corrected its operator: it went on refounding a steward that had a leader again, took a leader that had just lost its majority for order,
and rebooted only the older of an edge's two machines when the newer was the one superseded. Two assumptions were made exact, which narrows the faults a little. Two cloned members at once were ruled out only among voters, and so not while
one of them was being promoted. A plan could reach only a replaced machine if the command was still queued there. One exclusion went: a replaced machine now boots even if its edge founds a steward.

Every pair and every triple of the 26 kinds occurred in each of the two large sweeps. In 400 seeds, about 150 of the 2,600 triples do not.

## Cost

A seed cost 0.12 core-seconds before, and costs 0.17 to 0.19 now. The checker is about 30% of that, and half of its share is building the edge's view after every step.

## Later sweeps

Each row is fresh seeds on the build of that moment. No rate has reached zero, and the failures seldom share a cause.

| Build | Seeds | Failures | What they were |
| --- | --- | --- | --- |
| 12264e8 | 245,366 | 6 | [A trial that a power cut erased](a-trial-that-a-power-cut-erased.md), [two foundings](founding-once.md), [a stop that did not wait](a-move-that-becomes-a-clone.md), and [three that read as altered](three-altered-seeds.md), of which one was the checker's. |
| 2ee41af | 120,000 | 1 | The checker's [reading of link names](reading-link-names.md). |
| 2db1e0f | 100,000 | 4 | Two more of those, [a check-in within a run](a-check-in-within-a-run.md), and [a leader that never commits](moves-while-shrinking.md#a-leader-that-never-commits). |
| 4814c7d | 100,000 | 3 | One more each of the first and the last, and [a steward that had never heard of the edge](what-an-edge-has-not-heard.md). |
| 4bab8cc | 100,000 | 2 | Two that went past a documented limit, as follows. |
| 99a38f7 | 80,000 | 2 | An order to keep what a late plan hid, which an earlier fix had caused, and a false alarm: the simulated operator left a superseded edge stopped for longer than its backups were given. |
| f2e9653 | 80,558 | 1 | Two ledgers, after one of three members was cloned and a second was wiped, which is a documented limit. Chaos had forgotten a clone that still ran, because its node lost a further disk. It now remembers that. |
| 53a4218 | 20,147 | 0 | It was ended early, to narrow a restraint. |
| d708d56 | 96,529 | 1 | [A trial that never asked again](a-move-that-becomes-a-clone.md#what-the-roll-call-had-to-learn). It cost time, and no answer was wrong. |

The two of 4bab8cc were answered by holding chaos back, and not by a change to the product. Neither changes a count of faults in 600 seeds.

- Seed 14000040216 cloned a network's only steward machine while the stewards were moving onto it. A steward of one has no witness, which is a documented limit, but chaos tested for that before the last edge had left.
  Keeping edges as members beside a lone machine would remove the limit. It was not built, and the manual says that one machine is only for trials.
- Seed 14000010417 replaced the only machine that had the newest plan. Chaos allows that only if the steward which orders changes survives, but it counted two dark founders that had never held an entry.

Two earlier restraints went or shrank. A moved folder no longer counts as a clone. And of the nodes that a steward might take in, only its learners now count toward the limit on cloned members.
