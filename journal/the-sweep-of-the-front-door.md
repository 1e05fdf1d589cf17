# The failures of the chaos sweep, since the rebuild

Chaos ran without a break on the newest commit, in batches of fresh seeds. This lists every seed that failed, and those that [the last sweep](checking-continue-or-break.md) left open. A seed replays only on its own commit.

| Commit | Seed | Violation | Whose | Cause, and what was done |
| --- | --- | --- | --- | --- |
| c2b019e1 | 603450, 608920, 613119, 617678 | `needless-doubt` | Edge | The tail's first admit shared a millisecond with the log. Fixed by [lasting tombstones](lasting-tombstones.md). Only the first was replayed. |
| c2b019e1 | 613735 | `stuck` | Simulator | A line of 3 kB/s had a queue of 5 s when the faults ended. The queued messages kept their slow times of arrival, and later ones waited behind them, so the edge was reclaimed. A widened line now drains at once. The first guess was that the edge ignored its redirects: the trace shows it reporting to the old leader for 5 s, but those reports had left long before. |
| 13a91eba | 1008748 | `worse-log` | Checker | A backup crashed before it had synced its seal, and then took four more frames from the replaced machine. The checker held the break to those, although they came after the seal and so are tail. For a backup that has restarted since, it now goes by the copy as it was when sealed. Syncing the seal first was weighed, and would let a full disk hold up every break. |
| 4d9547cc | 1011427 | `stuck` | Gate | An edge remembered a link as down that a refounded ledger had as up, as in seed 519282. Fixed. |
| 5cb521c7 | 1015343 | `stuck` | The operator | A wiped edge knew only one steward machine, which had been wiped too. The simulated operator gave machines new folders only during a refounding. It now does so whenever one has lost data and can learn the plan from nobody, and for no machine whose disk is whole. |
| fcf27d94 | 131 | `stuck` | The operator | A first form of that last rule asked that a log of plans had been lost, which missed machines that were wiped while they had none. |
| 5cb521c7, c8ee1692 | 1016426, 1028696 | `ledgers-differ` | Replica | Machines that were put back to their first folders founded a refounded generation again, without asking its edges. Fixed. |
| 5cb521c7 | 1018205 | `ledgers-differ` | Checker | A lone member was cloned before it had founded a steward. The checker keeps a barred original's books apart from its clone's, but did so only if the two had shared some. |
| 4630e507 | 519640 | `wrong-way` | Checker | It held a class with no limit to the link's capacity, for a viewer that rode on the first class's stream. |
| c2b019e1, 4d9547cc, 5cb521c7 | 602199, 1013500, 1015083 | `wrong-way` | Giving way | A limit's excess ended before its link's, and a refused session renewed in between. Fixed. |
| b4fa4724, c8ee1692 | 1022881, 1024616, 1026713 | `wrong-way` | Checker | Before `finish-upgrade` an edge may round its share up. A new check allowed for that only in sessions that had ended. |
| c8ee1692 | 1025881 | `wrong-way` | Chaos | It lowered a link that still had reservations from under an earlier `max_ttl`. |
| 8d08626a | 1030981 | `bad-events` | Events | Two machines started from one closed log. The loser put an expiry into a volume before home had checked it in, and served that after it had taken the winner's log, so one sequence named two events. The first event of a run that home has not checked in now begins a stream of its own, so no other log counts its volumes. |
| 01d2eb55 | 5004464 | `stuck` | Chaos | A member was put back, and then declared so while its disk saved nothing. Chaos took its replica for erased, although the old one returned at the next start. It then wiped the only member that had the last commits, and its operator counted the old replica as intact and did not refound. The steward was right to wait. |
| 03016429 | 1045529 | `stuck` | Chaos | It replaces a machine during a change of plan only if the first steward survives that. It counted a founder that had never joined as a survivor, since its test for those compared generations and the first is zero. The new plan went with the old machine, and the operator insisted on it. A first guess, that a founder's own first entry was counted, was wrong. |
| 03016429 | 1048512 | `ledgers-differ` | Replica | A member's `trust_disk` was withdrawn, and it was then put back to before that. It adopted the newer plan, but still went on with a bare majority, and voted twice in one term. [Fixed](modelling-the-founding.md), unless it hears of no later plan before its probe ends. |
| 01d2eb55 | 5005497 | `stuck` | Replica | Two machines named a new plan just before a blackout, and stayed dark. Their pings arrived after the other three had restarted. Those then began the wait of 30 s for edges to give that plan, although no edge had named it. Fixed, but the seed was not replayed. |
| 03016429 | 1053920 | `stuck` | Replica | A steward shrank from two members to one. The one that stayed had the change in its log, but a power loss took the news of its commit. So it asked for the vote of the other, which had left and gave none. Fixed. |
| ee927605 | 1057702 | `hidden-loss` | Edge | A replaced machine admitted an id after the break, so its revision lay in no gap. Two breaks later the id had another holder, and an Extend of the first was told `not_found` while a fence stood. It now gets `data_loss`, as it already did if the id was not live. |
| b3b3c0e0 | 1076923 | `shortened` | Gate | An edge may dispute a peer's time once a second. One used its turn by being 230 ms behind, so its next answer, which showed a freeze, was dropped. The two directions now have a turn each, and a dispute that moved the time costs none. The second change alone did not mend this seed. An edge that was rightly over 200 ms ahead can still be unheard for a second. |
| b3b3c0e0 | 1078203 | `bad-events` | Events | After 60 starts, the replayed routes of the events took more than a tiny edge's room. The start's news of its volumes then trimmed a page whose last event none of them had. Such news now trims only what the volumes have. |
| f9842df1 | 1085362 | `copy-erased` | Backup | A backup could not read its copy, and a shipment that was 3 s late began a new one. That was whole 11 frames short of the old one, which was erased all the same. Any long refill is whole before it has caught up, so the old copy now stays until the new one has all that the edge has said it sent. A backup that has heard nothing but the late shipment can still not tell. |
| a7d0f202 | 1104964, 1105556, 1105642, 1105646, 1105745, 1106576, 1106978, 1108607 | `wrong-way` | Edge | Chaos had begun to restart edges while a link gives way. A restart forgot which reservations had been renewed, so they passed for long ones that never are, and the steward picked others too. An edge now recalls the renewals among the events that it keeps. All eight pass with that. Of 1,163 trials that only lower a link, 6 failed without it and none with it. |
| 77521a12 | 1110193, 1110526, 1113697 | `wrong-way` | Edge | The same. All three pass with the fix. |
| a7d0f202 | 1107840 | `copy-erased` | Checker | It never counted a backup as dropped if that happened before the backup's first sync. The seed passes now that it does. |
| bc1c0bf0 | 1114600, 1115147, 1116015, 1118698, 1120876 | `wrong-way` | Edge | The forgotten renewals again. All five pass with the fix. |
| bc1c0bf0 | 1115285, 1119127, 1120715 | `wrong-way` | Giving way | **Open.** A viewer rode on a more important stream, so it took nothing of the link, but it counted toward a class limit. Calls exceeded that limit too, so its cut began with them, and before `finish-upgrade` such a cut spares nothing of a later class. The calls that left for the link's sake made room under the limit. The first guess, that a limit and its link are relieved apart, was wrong. |
| bc1c0bf0 | 1117844 | `wrong-way` | Giving way | **Open.** The leader changed when 1,515 kbps were still to be refused. The new one chose afresh, and took two sessions that came to 2,877. One of 1,265 that had been refused earlier would then have fitted. |
| bc1c0bf0 | 1115859 | `revived` | Gate | **Open.** It is what remains of seed 1076923. Both clocks of an edge froze twice within a second, under a wrong wall clock. A peer used its turn by being 206 ms ahead, so its next answer was dropped, and an admit's ttl fell 0.86 s short. The seed passes without the pause. More turns would let a lying edge stop admits more often. |
| bc1c0bf0 | 1116351 | `stuck` | Chaos | **Open.** After a blackout, only the one edge and a dark machine had the newest plan. The other machines waited 30 s for it, as [designed](../docs/concepts/recovery.md), and served after 32 s. Chaos allows 10 s, and was left so. |
| 02127aa4 | 2003655 | `lost` | Edge | Nothing was lost. An edge adopted a new class limit while it was checking in, so its link's quota did not stand in for the limit's, and renewals got `CATCHING_UP` until the steward stated that. Fixed. |
| 02127aa4 | 2048006 | `shortened` | Gate | **Open.** The same pause as in seed 1115859 dropped the answer that showed a freeze of 26 ms, on a wall clock that was 229 ms behind. The seed passes without the pause. |
| 02127aa4 | 2040676 | `stuck` | Replica | It looked like seed 1116351, but a replay with more patience showed that this wait had no end. The dark machine's last pings had named the plan too, so each answer of the one edge renewed the wait. A replica on a trusted disk now gives up after 30 s, which is still more than chaos allows. |
| 02127aa4 | 2090183 | `stuck` | The operator | Five members had an uncommitted removal, and two of the four who would stay were copies. That is [the known circle](moves-while-shrinking.md), which needs an operator. The simulated one stepped in only for three members, and now does for five, by a rule that [was then narrowed](second-reading-of-the-front-door.md). |
| 02127aa4 | 2093401 | `stuck` | The operator | A plan reached only the lone member, which was then wiped, and a replaced machine. The operator went on building on that plan, so no node took its refounding. It now puts the plan into the member's new folder. A real one would refound from the plan before, which was not tried. |
| 02127aa4 | 2113786 | `wrong-way` | Giving way | Before `finish-upgrade`, a limit stayed 159 kbps over for good. A stream of several classes counts as several pieces, so an edge passed over its only stream in the hope of a smaller one. Fixed. |
| 02127aa4 | 2145116 | `stuck` | Chaos | It kept one node of three dark, which was one of the two founders of a steward made 0.1 s before. So that had no majority. Chaos now counts the founders of a steward that has yet to lead. |
| 02127aa4 | 2161010 | `wrong-way` | Giving way | **Open.** The leader changed while sessions gave way, and one small one too many was refused, as in seed 1117844. |
| 02127aa4 | 2164622 | `needless-doubt` | Checker | An edge with little memory may forget the Release of a lost id, so the checker ignored one. It then demanded a new admit of an edge that had rightly remembered it. It now allows either. |
| 02127aa4 | 2173416 | `copy-erased` | Backup | **Open.** A replaced machine ran on, and could not read its copy. It took a refill that was meant for its replacement, and began that over the whole copy. The same step wrote a whole one again, so only a power loss within it would have left none. |
| 02127aa4 | 2195973 | `needless-doubt` | Checker | As seed 2164622. |
| 02127aa4 | 2195996 | `stuck` | Chaos | **Open.** The wait of 30 s, as in seed 1116351. |

**The last sweep.** Of the 200,000 seeds from 2,000,000 on, 12 failed at 02127aa4, so the aim of none was missed. None of them overbooked a link or lost a reservation.
Three were faults of the product that have since been fixed or bounded, five are its known limits, and four were faults of chaos or a checker.
One of those limits, seed 2090183, now passes because the simulated operator steps in. The sweep was not repeated after these changes.

**What chaos missed.** An atomic batch that ended an overdraft and admitted in one step made the edge panic. A model tester found that. Chaos now sends such batches, and met the panic in 2 of 400 seeds. Swapping one reservation for a smaller one had met it in none.
