# `refound` and `Forfeit` went by one machine's wall clock

Both were found by reading. Any one wall clock may be off by any amount, and nodes go by a time that their peers confirm. These two did not.

| Order | What could happen | Fix | Test |
| --- | --- | --- | --- |
| `Forfeit` | It compared `silent_since`, from one node's wall clock, with another's. If the first was ahead or the second behind, an edge that had been heard since passed for silent. | `gathered_at` and the comparison both use the agreed time. A request with no `basis` is refused by a node that has none. | `TestOnlyASilentEdgeIsForfeited`, with a node that is a day behind |
| `refound` | A generation is named for its date. From a slow machine it did not outrank a history that had been put back, whose topology could then return. Edges also take the date as the time up to which their reservations may have been given away. | The command corrects its clock by the least amount that fits the cluster's confirmed time. A time that is not confirmed is ignored. | `TestARefoundingIsDatedByTheClustersClock` |

Both tests fail without the fixes. Having the service refuse a plan with a wrong date was weighed. It would leave an operator with a bad clock no way to mend a steward.

A founder also compares that date with the start of its own process, to skip the canvass. That is no longer all that it rests on: it has taken the order itself, or [won its place](added-steward-founded-twice.md).

**Cost.** One more survey in `refound`, and the field `time_confirmed` in `GetCluster`.

**What is left.** If no peer confirms the time of the node that is asked, the operator's clock alone gives the date. `apply` still dates the stewards that it adds by its own clock,
where a slow one can only keep a new disk from founding them.

## The first fix took the one wrong clock

A model tester of these changes found it, with `refound-takes-the-wrong-clock.py`. One edge rebooted with its wall clock an hour ahead, and `refound --edge` asked that one.
The three sound edges then answered `CATCHING_UP` on a link that was 0.4% full, and no command mended it.

We had let an unconfirmed time move the date forward, believing that only an early date does harm. A late one stops every edge until its reservations that expire before that date are gone, and no later refounding can lower it.
An unconfirmed time is a raw wall clock, and is most likely to be unconfirmed because it is wrong. It is now ignored. `TestARefoundingIsDatedByTheClustersClock` had asserted the bug as right, and now fails with it.

Asking further nodes was weighed. It cannot help with `--edge` or `--api`, and without them the tester never met an unconfirmed node in nine runs.
