# The sweep of 0.8.0: failures other than `stuck`

The sweep ran `headroom sim --chaos` on 94,500 seeds at f163c771. Four failed other than as `stuck`, and all four are diagnosed. Replay a seed there with `headroom sim --chaos --trace --seed N`.
Nothing was changed for these seeds in that release. The two faults of the checker were [corrected afterwards](#the-checkers-corrections).

| Seed | Failure | At fault | Cause |
| --- | --- | --- | --- |
| 111088466 | `bad-events` | Checker | It takes the first sequence of an edge with a retired one's id for a leap over lost events. |
| 111050831 | `ledgers-differ` | The product, in a known issue | Four of five members were put back 1.3 ms after a commit that the fifth lacked, and no node remembered it. |
| 111031613 | `unbacked-quota` | Checker | It counts one reservation twice, in two incarnations of its edge. |
| 111033535 | `lost` | The product, in a new known issue | A rebooted edge that had missed a link's removal refused a repeat with `CATCHING_UP`. Nothing was lost. |

## 111088466: an edge with a reused id

`edge6` is retired, and n12 takes its id. A reader comes to n12 with another edge's cursor, is told so, and gets all 16 of n12's events from the first.
Their sequences begin at the time of n12's first start, which keeps them apart from the predecessor's. Nothing was lost, and [no gap is told, by design](bugs/reused-edge-id-undid-its-predecessors-events.md).

`playEvents` in `internal/lab/sim/chaos/volumes.go` wants a gap before every leap of over 2^32, also from zero to a reader's first event.
In a trial build that exempts the first event of an edge with a reused id, the seed passes to its end. That exemption is too wide to keep, as it would also pass such an edge that lost its first events in silence.
A check as strict as the present one must know the sequence at which the edge was founded.

## 111050831: a member that lags vouches for the rest

1. n2 leads the Arbiter, and commits entry 492 with n3 and n5. The appends to n0 arrive out of order, and its log ends at 491.
2. 1.3 ms later, five of the six nodes are put back. Only n0 is left.
3. The members ask every node, and none bears witness to an entry past 490. So n0's log passes for whole. It is elected, and writes another entry 492.

Two messages that told of the commit were still on their way, to n1 and n5. They came from the leader's ended run, and the new runs took no witness from them.

The checker is right: a committed entry was replaced. It is the [known issue](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) of members that are put back and reach no node that remembers more,
which `TestKnownIssueAMemberThatLagsVouchesForThoseThatArePutBack` shows. The run ends at the violation, with no link overbooked by then.

The simulator means to stay out of that case. `putBackAmidFaults` allows for a remaining member that lags, but `putRegionBack` only asks for a witness to something later than the snapshot.

## 111031613: one reservation counted twice

1. n5 admits `id91` at 1,064 kbps, and breaks. A repeat of the Reserve confirms it in the second incarnation.
2. An operator ends a refounding's fence, but the order is not carried out yet. n5 breaks again, and its log has both the order and `id91`.
3. The order is carried out 6.8 s after it was given, and a listing shows `id91` as confirmed in the third incarnation.

The checker's 7,002 kbps are `id70`, `id79` and `id81`, and `id91` twice. Counted once, they make 5,938 kbps, which is just what the ledger holds.
`takeUp` in `internal/lab/sim/check/words.go` stops counting an earlier incarnation's record only if an operator kept it, and not if its caller confirmed it.
In a trial build that does so for `id91` too, the seed passes to its end.

## 111033535: an edge that missed a link's removal

1. n2 admits a reservation of the class `tv` on `link2`.
2. A plan removes `link2`, and its steward drops the link's class limits. n2's disk has stalled, and it loses power without that plan.
3. It checks in. The steward states its quota of the link, and none of the limits that its older plan still has.
4. So what lies under those limits reads as `unconfirmed`, and a repeat of the Reserve is rejected with `CATCHING_UP`.

That reason says nothing of earlier attempts, but the checker allows it for a live id only with a cause, and this one is needless.
In a trial build that lets the answer pass, n2 lists the reservation 5 ms later, adopts the plan after 0.4 s, and later confirms it. The seed then passes to its end.

No fix was tried: the edge must not take a limit that a statement leaves out for one that binds no more, unless it can tell that from having no quota of it.

It was fixed in 0.9.0. The link's line now says that it is removed, and the link's quota stands in for its limits, as it does for one that the ledger has yet to make. A limit that is lifted from a link that stays is not covered: while the ledger replaces one limit by another, the old one must still bind.
`TestKnownIssueAnEdgeThatRebootsBeforeItHearsOfALinksRemovalConfirmsNothingUnderItsLimits` shows it. Whether 0.7.0 does the same was not checked.

## The checker's corrections

Both seeds pass on 0.8.0 with these two changes, and nothing else.

**A reused id.** The first idea was to give the checker the exact sequence of the founding. It cannot see that without asking the product, and the edge's clock is only near the true time.
But the old check never was exact either. A leap of over 2^32 means just one thing, which is that the event comes after a break. So the check now asks that directly:
a reader's first event needs no gap if the edge has a reused id and the sequence is below the time of each of its breaks. A successor that loses its first events in silence still fails.

**A reservation counted twice.** The first idea was to stop counting an earlier incarnation's record whenever a later one confirms the reservation. That is too wide.
The earlier machine may still run, so its fence must cover the record, and the checker would no longer see a fence that ends too soon.
The cause was narrower. An order to end a refounding's fence also covers what the *present* incarnation had before the refounding, and the checker noted the order only for earlier ones.
It now marks those records too, until their own incarnation confirms them again. `TestAnOrderThatOutlastsABreakLeavesAReservationCountedOnce` has the right history beside three wrong ones.

A second model found a fourth wrong history, which the old checker failed and this one passed. A record that its incarnation confirmed *between* the refounding and the order was marked too, although that fence no longer covers it.
Now only a record that was last confirmed before the refounding is marked, and seed 111031613 still passes.
A third model found two more. The checker kept one time for the refoundings of all stewards, so it marked a record none of whose links had a refounded steward. It also marked one when the order named only the present incarnation. Both now fail, as they did before the correction.
One difference is left. A marked record stays marked after the order has been carried out, so a later break's fence need not cover it once the next incarnation has confirmed it. It is then counted once, as what an operator has kept always was.
The check of a reused id catches events that a break has lost. It does not catch a successor whose very first sequence is wrong, which the old check failed only because it failed every successor.
