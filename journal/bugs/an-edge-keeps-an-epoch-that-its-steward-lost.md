# An edge keeps an epoch that its steward has lost

**Fixed.** It was a refusal: the run shows no lost data and no wrong answer. It has been seen only in the simulator.

**Found by** `headroom sim --chaos --trace --seed 52007828`, and diagnosed by a model. It also fails on f1c698f0.

**How it showed.** A minute after the faults had ended, n5 still waited for `core-s1` to check it in. It kept sending `Hello`, got a `Standing` each time, and sent no `CheckIn`.

| Time | What happens |
| --- | --- |
| 0.847 s | The only steward machine is cloned before any edge has checked in. |
| 0.973 s | The original has outbid the clone's bar. It logs the first check-in of n5, and its process is killed before it sends a `Statement`. |
| 1.507 s | The original has restarted, and sends n5 a `Standing` of epoch 1 in term 6002. It is superseded 2 ms later. |
| 2.049 s | The clone has canvassed every node again, and leads in term 8001. It has no account for n5, so its `Standing` says epoch 0. |

The same happens to n2, until chaos restarts it.

**Cause.** An edge takes its epoch from a `Standing` or a `Statement`, but only a `Statement` makes it a witness. So n5 knew of epoch 1 and of no promise, and the clone's canvass passed.
That is safe, since n5 had no quota and no horizon. But `hearStanding` in `internal/core/edge/checkin.go` takes any lower epoch for an old message, even in a later term.
The clone raises the epoch only at a check-in, which the edge sends only in answer to a standing that it has taken.

By reading, an edge whose account the clone does have can hear a later epoch in the same way. It would wait until the clone has reclaimed that account.

**Fix.** An account that is not checked in enters the epoch of a standing from a later term, even a lower one. The check-in is a compare-and-swap, and a ledger that lacks a witnessed promise is still void.
An epoch's number can then be used twice, so the account's outbox is emptied. That leaves the edge just as a restart did, which was the remedy.

**Test.** `TestAnEdgeThatHeardAnEpochWhichItsStewardLostIsCheckedIn` in the rig was the known issue's test.
