# Overdue ids take over a quarter of an edge's room

**Found by** a model tester of the core, on real processes, with `expired-ids-fill-edge-in-doubt.py`. It is not fixed.

**How it shows.** An edge at 90% of its room loses power, and all its restored reservations expire. Empty, and with both backups read, it gives `resource_exhausted` at 52% of its room, or at 25% after a second such loss.
With short ids on the simulator's small machine it is 29%, and regains are refused there too. It lasts until the doubt or the fence ends.

**Cause.** `recordOverdue` keeps two [endings](../endings.md) for each, which count as 384 bytes, and may take the whole budget.

**An attempt, undone.** With every copy read, `recordOverdue` stopped at a quarter and set `ForgotEnds`. The empty edge then took 75% of its room.
But of 26,950 overdue sessions, 15,942 got `not_found` for their regain, and 1,450 `data_loss`. The log covers their revisions, so only the two endings tell them from released ones. A wrong answer is worse than a refusal.

| Option, weighed by argument | Why not |
| --- | --- |
| Also void the extents, so that those get `data_loss` | No lost session could then be regained, although the edge had room. |
| One ending for each | It halves the cost, and a second loss passes the quarter again. A merge reads a missing ending of the id as a confirmed end, and a regain reads a missing one of the holder so. Both would need new rules, and a new format. |

**Tests.** `TestKnownIssueOverdueIDsTakeOverAQuarterOfAnEdgesRoom` in `core/edge` shows it, and that `fence end` gives the room back. `TestEveryOverdueReservationOfAFullBookMayStillBeLive` fails with the attempt.
