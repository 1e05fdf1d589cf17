# Auditing calls, pieces and groups that never renew

Testers found three kinds of overbooking in f3e7481d that the [audit](../verify/audit/README.md) could not see. It now judges each by what callers were granted. Each result is from one run on four cores of a busy machine, so no target of time was judged fairly.

| Check | f3e7481d | Now |
| --- | --- | --- |
| A call is booked as granted. | 92 violations | None in 5,718 grants |
| The pieces that the gates let through fit the link. | 170% | They fit. |
| Groups that never renew give way. | 160% of a lowered link, and no room for a stranded class | They do. |

The usual viewers did not show the second, so the trial has viewers that switch rates at every piece.

## Three excuses, narrowed

| It excused | Now |
| --- | --- |
| Any extension of a stranded session of the middle class | Only within two ttls of the cut, and beside a lesser session on the protection |
| A renewal between two refusals near any crash, and any refusal of a stranded session | Only the first, and not near a brief crash of a process |
| Any refused renewal after any `link-down` or new plan | Only on a link that has lost room or come onto a path, for `max_ttl` |

`giving-way`, `fibre-cuts`, `keeps` and `follows` broke none of the narrower rules. The whole audit has not been run with them.

## A check that was wrong

`follows` failed once as `unconfirmed`. An `apply` had put a new link on a path, and 0.6 s into that command a renewal got `CATCHING_UP` for that link.
So did four new requests at two edges, and the edge admitted there 43 ms after that answer. An `Extend` must fit on the path's current links, so it has to wait for a first check-in. The reservation lay on another link, and was never shown as unconfirmed.

The check now allows that answer to an `Extend` only for a link that the plan has just added and the reservation does not lie on, until the edge is due to know of the plan.

## A check that was too loose

Any id that began like a call's had passed in events and listings, in every trial. Now only one that a peer asked for at that edge does.

## A false alarm that remains

`calls` failed once as `wrong-not-found`. A tail had taken an extension, and the reservation ended at its restored expiry, during `fence end`. A `List` that spanned that moment rightly left it out.
A `Get` had shown the restored expiry. It was sent before the command, so `withAbandons` takes the reservation for one that its caller has seen again. But it was answered after the `List` was sent, so the check still holds that to the lost expiry.
The check is unchanged. To go by the time of the answer there would end some holds early, and so hide overbooking.

## What is not known

- With two trials on four cores, answers took seconds, and `giving-way` had 340 `wrong-way` violations. In 133 the session had never been refused. The rest were not traced. Alone it had none.

## Two Rx tests keep their lower rates

They once took 97% and 99.6% of a link. At those rates, twelve at a time on four busy cores, the first passed 72 of 72 runs and the second 71.
In the failure a starved steward had elected a new leader 0.24 s before, and the edge said `LINK_FULL` of a raise that fitted. That matches the open `election-calls-a-link-with-room-full`: a new leader counts all the quota of an edge that it has not heard as used. This run was not traced that far. The first test is exposed to it too.
