# Sessions gave way for more than could move

**Found by** a model tester, with `all-sessions-give-way-for-a-feed-that-cannot-fit` and `sessions-give-way-for-more-than-a-limit-lets-move`.

**How it showed.** A cut stranded a call of 10 Mbps beside a feed that was larger than the whole protection. All 100 lesser sessions there were refused, where one had to end.
With a tenant's limit that let one of eight calls move, 40 were refused where 5 had to end.

**Cause.** An edge asked for a move's whole load, up to the room that could be made. Reservations move whole, and each was held against its limits alone.

**Fix.** A pass already chose the **heirs** of the room, to know whom to extend. Now the steward is told their sum and no more (`routes/heirs.go`).
An heir must also fit its owner's and its tenant's limits beside the heirs before it, in any move of its class or a more important one. A stream counts once, which also ends the excess for a barred stream beside a popular one.
The figure does not grow until a pass has chosen, since one round of a guess refuses sessions for good. Nor does it fall to nothing while keys are found again, which would renew the refused.

**Cost.** None in format. The claim waits for one pass, which is about 2 µs for each stranded reservation. Limits are tracked only for a holder whose rates together pass its limit.

**Test.** `TestSessionsGiveWayOnlyForWhatWillMove`. Of 60 sessions, these gave way:

| Stranded | Before | Now |
| --- | --- | --- |
| A call, and a feed above the capacity or above the room | 60 | 1 |
| Two feeds, with room for one | 60 | 35 |
| Eight calls, of which a tenant's limit allows one | 40 | 5 |
| Two classes under one limit | 9 | 4 |
| A barred stream and a popular one | 47 | 7 |

A second model reader found the story of a barred and a popular stream stricter than the known-issue test that it replaced: it fixes how many give way, and has the heirs move.
