# The refused work

Much work followed f3e7481d and never landed, because CI refused it. It mixed fixes with standbys, hints, floating grants, loans, outages, balancing and speed work.
Its individual commits are lost. Commit 17c7af15 keeps its final tree, with its own journal, and f9bea1b2 takes that out again. Revert f9bea1b2 to bring it back; its new fields then need a later feature version, and its tagged bars are unsafe.

We read its journal, known issues, changelog, and most of its changes to the core, for bugs that f3e7481d has too. A fix that its notes do not mention may have been missed. No loosened check came along.

## The bugs

Each entry names its tests.

| Kind | Bug | State |
| --- | --- | --- |
| Overbooking | [Put-back members ignored a plan that another named](bugs/put-back-members-ignored-a-named-plan.md) | Ported |
| | [A probe missed withdrawn trust](bugs/withdrawn-trust-was-missed-by-a-probe.md) | Ported |
| | [Books from before their first commit](bugs/books-from-before-their-first-commit.md) | Ported, for stewards that are founded at feature version 7 |
| | [A forgotten link returned unfenced](bugs/a-forgotten-link-returned-unfenced.md) | Ported |
| | [A new limit's copy could be spent](bugs/a-new-limits-copy-could-be-spent.md) | Ported |
| | [Twins drew incarnations too close](bugs/twins-drew-incarnations-too-close.md) | Ported. It only changes the odds. |
| Loss | [Two breaks took one name](bugs/two-breaks-took-one-name.md) | Ported |
| | [A refill went over the better copy](bugs/a-refill-went-over-the-better-copy.md), and three more of backups | Ported |
| | A token can report for another's export. Over 32 GiB of events do not fit one list. An Rx call of a lost tail is aborted. | Not ported. They are known issues. |
| | [A later log left the clock trusted](bugs/a-log-from-the-future-left-the-clock-trusted.md), and [a peer could not show a freeze](bugs/a-peer-that-was-ahead-hid-a-freeze.md) | Ported |
| Security | [An edge's key can stop the only steward machine](bugs/an-edges-key-stopped-the-only-machine.md) | **Ported and undone:** the fix let two copies lead at once. It is a known issue. |
| | [Refusing a caller that had gone panicked](bugs/refusing-a-caller-that-had-gone-panicked.md), and [lagging watchers read all their pages at once](bugs/lagging-watchers-read-all-their-pages-at-once.md) | Ported |
| Wrong answers | [A restored revision passed for a tail's](bugs/the-last-revision-passed-for-a-tails.md) | Ported |
| | [A refused session hid its rejection](bugs/a-refused-session-hid-its-rejection.md) | Ported |
| | [Sessions gave way in vain](bugs/sessions-gave-way-in-vain.md) | Ported |
| | [A reused number was called full](bugs/a-reused-number-was-called-full.md) | Ported |
| Stalls and refusals | [An old roster hid a voter](bugs/an-old-roster-hid-the-new-voter.md), and [a move stopped a shrinking steward](bugs/a-moved-minority-stopped-a-shrinking-steward.md) | Ported |
| | [Machines waited for their own plan](bugs/machines-waited-for-their-own-plan.md), and [a straggler never got it whole](bugs/a-straggler-never-got-the-whole-plan.md) | Ported |
| | [A slow pong delayed expiries](bugs/a-slow-pong-delayed-expiries.md), and [a move overlooked its standby](bugs/a-move-overlooked-its-standby.md) | Ported |
| | [A slow stop held up `up`'s other faults](bugs/a-slow-stop-held-up-other-faults.md) | Ported |
| | One edge's reservations cannot change places. A lesser class takes the protection from another edge's call. A very large change starts elections. | Not ported, since each fix is a new mechanism. They are known issues. |
| | A founder with no entry makes no majority. A steward machine takes one long step after a pause. A session gives way in vain while another edge is away. | That work had no fix either. They are known issues now. |

## Its two unexplained seeds

Both failed a check on overbooking after `fence end`, and both replay on 17c7af15. Neither is a fault of f3e7481d's core.

**8076630, `unbacked-quota`, came from a change to the checker.** A plan took a link out of a path. The edge moved two reservations off it, returned their quota, and lost its disk before a backup had the move. They came back on the old route, `unconfirmed` and stranded, and the next plan removed the path.
Until `fence end` the checker counted them on the new route. It then handed them to the restored record, which it counted on the route that the edge showed. That is the 15,653 kbps which the ledger lacked.
The rule that believes the shown route (`onCourse`) is only in the refused checker. With f3e7481d's rule in its place, and the core unchanged, the seed passes. In both cores a tail can undo a move, and what comes back without quota reads as `unconfirmed`.

**8084607, `over-granted`, needs a standby, and an operator's false word.** The simulated operator powered off a pair's leader and gave it up. But the other half was paused, so the order waited for 0.56 s. Meanwhile the leader started again, got 31 Mbps, and was killed with its boot mark intact.
`fence end` then handed that quota to the other half, while the first could still have resumed with it. If that machine is powered off first, as the command demands, the seed passes. Whoever brings standbys back must decide whether a late order to give up should be refused.

2,000 seeds from 8,076,000 passed on the core with most of these ports.

## Seeds that fail at f3e7481d

| Seed | Check | Cause |
| --- | --- | --- |
| 91019323, 91055195 | `shortened`, `revived` | [A peer could not show a freeze](bugs/a-peer-that-was-ahead-hid-a-freeze.md). With only that fix, each trace is the same up to the dropped pong, and then passes. |
| 91051756 | `usurper` | The checker's. The news came from a node that has no authority in the receiver's plan, so it was rightly dropped. |
| 91003690 | `stuck` | Chaos's. It left one of three members dark, while the logs held a removal that leaves that one and one other. |
| 91054622 | `revived` | A trusted disk was put back, and its home, a lone member that had just been cloned, had heard nothing later. That is a known issue which chaos means to avoid. We infer that it went by what the original had heard. |

Seed 92007913 of bd2e473b is a second case of 91051756: a replaced machine had missed the plan that removed the only steward machine.

[A later entry](rare-seeds.md) follows up the last three in the table, and the two `wrong-way` seeds.
