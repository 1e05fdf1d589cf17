# An `Ensure` that "had no effect" had spent its sequence

**Found by** a model tester, who stopped a pair's leader cleanly while a change of channel waited for quota. Another had read that the same holds for `invalid_argument`.

**How it showed.** The call got `NOT_LEADER`. It had renewed the old terms all the same, and the new leader answered its repeat with `REASON_REJECTED_BEFORE`, on an empty link.

**Cause.** The first decision recorded the sequence and renewed the id, and only then did the request begin to wait. That it might still take its change was known only to the request in memory.

**Fix.** A decision that leaves a request waiting changes nothing, as was always so for the other calls and for atomic batches. The request's `Resumes` and the answer's `Progress` are gone.

The early renewal was there so that an id does not expire during a wait of up to 10 s.

| Option | Why not |
| --- | --- |
| Give a waiting `Ensure` its last decision at a handover | It would be rejected for good, where it could go on waiting at the other half. An error would still have renewed the id. |
| Renew only if the id is about to expire, and then answer `unavailable` in place of any error | It keeps the state, for a renewal that the caller has not heard of, and so cannot use. |
| **End the wait before the id expires** | Chosen. It ends a second before that, or halfway if less than two are left. An atomic batch that renews gains the same, and could let its ids expire before. |

A lower sequence that comes during the wait used to be outdated. It is now decided as if it had come first, and the wait goes on.
Answering `outdated` from the request in memory was considered. A batch that fails records no sequence, so its caller's own renewal would have been told of a writer that never wrote.

**Cost.** A change that is sent in an id's last seconds waits for less than it asked.

**Tests.** `TestAnEnsureHasNoEffectWhileItWaits` replaces a test that demanded the early renewal. `TestAWaitingEnsureThatEndsInAnErrorHasHadNoEffect` fails on 0.9.0, and `TestAWaitEndsBeforeItsIDExpires` guards what the early renewal gave.
The simulator's checker has lost its two excuses for an `Ensure` that has waited.

## An option that the plan had lost

A tester also read that one stale option makes a repeat get `REASON_REJECTED_BEFORE`. That was so after an operator's `Modify`, since the options were listed all or none. A repeat was never raised either.
It now leaves out only the options that no longer resolve. `TestAnOptionThatThePlanHasLostHoldsUpNoRepeat` shows it.
