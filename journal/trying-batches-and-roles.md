# Trying the fixes of batches, waits, roles and dark boxes

A model tester that had not written them tried four changes on real processes: a617ad35 ([atomic batches](atomic-batches.md) and the waiting `Ensure`), 4c33ab23 and fc9bf002 ([who may call](who-may-call.md)), and 826021a7 ([a dark box](bugs/a-dark-box-stayed-booked.md)).

## What broke

| Find | On 0.9.0 | How it was found |
| --- | --- | --- |
| [A late renewal reordered a batch](bugs/a-late-renewal-reordered-a-batch.md) | Held | A record of calls in which many callers share ids |
| [A batch that stepped down was told that it did not fit](bugs/a-batch-that-stepped-down-was-called-full.md) | Held | Reading |
| [Going back to 0.9.0 opened a released id](bugs/a-box-kept-its-own-id-barred.md) | Held | Reading |
| [A box that tunes again from its callback stayed booked](bugs/a-dark-box-stayed-booked.md) | Not run; it never released | Reading |

All four are fixed. The first was the worst, and the tester had read that very function and passed it. It took tight links and two callers in five on shared ids: a record with the usual load was clean.

## What held

- **Roles.** Each unary method and page was called with six roles, a wrong token and none, at a node and through a gateway. Every status was that of 0.9.0, except that a gateway now answers `HEAD` of the live page without a token. So were the exit statuses of about 20 commands, also with the commands and gateway of 0.9.0 before new nodes.
- **Revocation.** A waiting `Reserve`, `Ensure`, batch and atomic batch, `GetLead` and `events --follow` all ended within 0.2 s, and took nothing. Another token's wait was admitted. That held for `client` too, in a cluster of both releases behind a gateway of 0.9.0.
- **Bad input.** 285,000 random requests to the unary methods, in JSON, protobuf and gRPC and with four tokens, ended no process and got no internal error.
- **The undoing of a trial.** `FuzzCalls` was given kills, cuts, blackouts, clock steps, freezes and breaks, and a listing on each side of batches that fail. 1,000 seeds had no panic and no changed listing. About 300 ended early, where the edge waited for a clock that the tester had frozen and never set right.
- **Records under faults.** Six runs of 50 to 60 s, with pairs, tenants and both values of `trust_disk`, showed no crash or overbooking. Two of them only looked for calls that end a process.

The records did show waits that ended early, all of an `Ensure` in its id's last moments, which is the stated cost. With the fixes, the seeds that had shown the reordering no longer do.

**Giving way and restored use** had a case of their own. 75 sessions renewed in atomic batches, among failing batches that released, moved and regrouped them. A link that was lowered to 400 Mbps kept exactly that, with every call. After a lost disk, as many sessions lived as with no failing batch, and as on 0.9.0.

## As the second reader

| Change | Verdict |
| --- | --- |
| `TestAnEnsureHasNoEffectWhileItWaits`, for `TestALiveIDIsRenewedBeforeItWaits` | The old one demanded the renewal that made "no effect" untrue, so it was wrong. The new one no longer sends a sequence between the live one and the waiting one. `TestALowerSequenceLetsNothingOvertakeAWaitingEnsure` now does. |
| The checker's two excuses for an `Ensure` that has waited | They are gone, which is stricter. |
| Three planted bugs | They follow renamed code, and are the same mistakes. |
| The tests of the page, of health and of the gateway's own routes | Only their set-up changed. |
| "The edge renews the id before it begins to wait" | It is replaced by a wait that ends before the expiry. The id is as safe, and a wait in its last seconds is shorter. |
| "One operation that was rejected or failed", for "the first" | That was a weaker promise. The [first is now reported](bugs/a-batch-blamed-the-wrong-part.md), and the manual says so again. |
| The reference's excuse for a later part's failure | It is gone. |
| The role check of a relayed call | It had no test. `TestARelayedCallNeedsItsMethodsRole` fails with the earlier check. |

## Leads

- The simulator's checker did not notice the reordered batch. Chaos may never send a late `Ensure` beside a batch that waits.
- A batch of 1,000 is still about a quarter slower than in 0.9.0.
- A wait that a revocation ends gets `permission_denied`, where the token's next call gets `unauthenticated`. A client that reads a new token only on the second would fail that one call.
