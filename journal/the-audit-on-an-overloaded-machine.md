# The audit on an overloaded machine

All 67 trials ran against 04e4f15c on 32 cores with a load of 200 to 400, where a sync often took 200 ms. That judges no time, but it delays every message in ways that no script does.

Of 23 million calls, none overbooked a link, and no reservation was lost, shortened or ended early. Four trials had no violation, 46 missed only times or promise 5, and 17 had verdicts of other kinds.

| Verdict | What the record showed |
| --- | --- |
| `usurper` | In the three that were read, the leader had been killed or paused, and the other half's claim was heard up to 1.6 s after its first answers. The check allowed 300 ms. |
| `unbacked` in `half-disks` and `tails` | The reply to `GetLink` took over 2 s, and the admit came after the question. |
| `revived` | A stalled session tried its id again over a minute after its end. |
| `needless-doubt` in `upgrade` | A restored log took 11 s to save, so its fence was still there later than the check allows. |
| `early-reclaim` in `renewals` | The quota was not listed as frozen between the edge's check-in and its fence's commit, and then was again, whole. |
| `wrong-events` in `dark-backups` | The event's answer came only after the last backup's kill had begun. The check went by the event's own time. |
| `wrong-events` in `keeps` | A reservation was stranded for 3 s with no event. That comes a second after its class's turn, for which it can wait 3 s. The manual now says so. |
| Others in `night`, `keeps`, `latecomers` and `sites` | A step of the script had failed, so the cluster was not in the state that the judge assumed. They were not traced one by one. |
| `unconfirmed` in `follows` | It came again in a later run. A path had just moved to a link whose steward the edge had yet to reach, so for about 0.1 s a renewal got `CATCHING_UP`. The manual now names that cause. The check still counts it. |
| `wrong-limit` in `hints`, `unconfirmed` in `unknowns`, `unbacked` in `trusted-sites`, missing evidence in three | Not traced. |

## Two checks were wrong

Both took the time at which a reply arrived for the time at which it was true.

- `unbacked` now counts only what was already live when a slow question was sent.
- `usurper` now goes by the other half's own last word that it did not lead, if the leader had a fault. The first version took that word only from `not the leader`. A second reading found that a usurper never says so. The load therefore asks each half ten times a second.

## Three new trials

Promises 1, 2 and 4 had no check from outside where the books themselves change hands: `discharges` removes and adds standbys, and `pair-ruins` and `loan-ruins` refound the stewards of pairs and of split links. None found a wrong answer.

Their first drafts paused a node through the refoundings. Each `refound` then took about 10 s, against 1 s beside a node that is cut off, and all that the sleeper held had expired before the last. So they use cuts.
