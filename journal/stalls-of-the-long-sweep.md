# The stalls of the long sweep, and two erased copies

Each failure of [the long sweep](a-long-sweep-of-version-6.md) under `stuck`, `copy-erased`, `bad-hint` and `long-step` was read in its trace. A change to the core shifts every seed, so each bug of the product has a directed test.

## Bugs of the product

| Seeds | Cause | Fix |
| --- | --- | --- |
| 7035815, 7151533 | A refill is whole before it has caught up. If a second refill began then, the backup kept that copy and erased the later one. | It keeps the later one, and waits until that is synced as far as the other. |
| 7047358, 6104733, 6114428 | A node that was 40 versions behind got the changes out of order, and could use one or two a second. Each gain restarted the 2 s after which it is sent the whole plan. | Those count until it has the version that it lacked when they began. |
| 7005459 | After a blackout, a member knew only an old roster, of which one voter was retired and one dark. It never asked the new voter, which needed it for a majority. | A recovering member asks any prober that names a later roster. |
| 7089620, 6068242 | On a split link, every edge gave way to another block's [senior](bugs/retries-deadlock.md), whatever its id. So the lowest edge lost each link as soon as it had it, and was senior no more. | A portion names the senior, and only higher ids give way. Three callers across three split links stalled for over 1 s in 12 of 20 seeds before, and in none after. |
| 6077657 | A steward machine took 625 reports after a pause, and a whole slice in the same step. | The slice shrinks by what the inputs cost. That is not enough: e055d0cb 8067855 still passes the budget after such a pause. |
| c41405d1 9207715 | A standby was retired while its edge's own node was still fetching older events from it, which no backup in reach had. | `retire` waits for that too. |
| af9e4170 8057843 | A former leader followed, and its trusted disk went back within one boot. Its log had a later run than its boot mark, so it took the mark for outdated, and continued without confirmed records. | A half always believes its mark. |

For the plan, a node could also have kept the changes that overtake others. That needs memory and a bound, and does nothing for a change that is lost.

## Bugs of the simulator

These replayed as passes with the core unchanged, and had a second reader.

| Seeds | Cause |
| --- | --- |
| 7093267, 7109332 | A trap held the hint's answer back. |
| 7088322 | A blackout left two of five members dark, while the logs held a removal that left four. |
| 6118234 | Once an edge had gone back to an older plan, the checker counted its rerouted reservations on no link. It saw room that was not there, and could have missed an overbooking. |
| 7092787 | The news of a hang-up came seconds late, and unpaired a sound pair. The check took the faults to be over. |

## Left open: a founder with no entry

In e055d0cb 8067716, a founder passed its probe after the other two had begun to commit. It was shown a log of six entries, and a cut kept them from it. After a blackout the holder of that log stayed dark, and the third member had four entries. The founder discarded its replica, and the steward had no leader.

The discard looked like the cause, but with it switched off the directed test still has no leader. A founder may be a lost disk that was set up again, and so owes the log that it was shown. If it voted before it held that log, it could elect a member that lacks what the lost disk had acknowledged.

It might owe nothing if every other member knew its incarnation while their own logs were empty. That would let an empty replica vote, and we have no proof that it is safe when several disks are lost. The wait costs only time, and ends when the dark member starts.

## Left open: a long step after a pause

The step of e055d0cb 8067855 cost 350,000, against a budget of 250,000.

| Work | Cost |
| --- | --- |
| Hearing 650 reports | 192,000 |
| Evening out split links and telling their other stewards, which is not sliced | 75,000 |
| Statements | 53,000 |
| Dealing | 29,000 |

Slicing the loans would not be enough: in the directed test, the inputs alone cost 373,000. A step would have to stop taking inputs once they have cost enough, in both the daemon and the simulator. The daemon bounds them only by count, and the simulator not at all.

## The wrong guess

In 7088322 we first blamed the leader, which proposed the removal 0.2 s after two of those who stay had died. It could ask them again first, but they can as well die just after they answer.
