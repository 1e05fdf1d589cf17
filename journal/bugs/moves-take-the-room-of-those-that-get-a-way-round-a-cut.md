# In doubt, moves take the room of sessions that get a way round a cut later

**Found by** a model tester, on real processes. It is still open, and is the price of [keeping no room for those that cannot renew](renewals-room-is-miscounted-after-cuts-and-under-limits.md).

**How it showed.** Path p lay on a, and b protected it. Path q crossed a and b, and had no protection. Both links were 40% full. After a power loss a was cut, and p moved to b.
Then q got a way to b again, by an `apply` or by a second path in a Modify, and 40 of its 50 sessions lapsed. The same happened if q had a cut of its own that was mended first.

**Cause.** `follow` in `edge/restored.go` keeps no room from moves for a route that is not `renewable`.

**Why it stays.** The fence, p and q each need 40% of b, so 40 sessions go without whatever the rule is. At the cut the edge cannot know whether q will ever have a way.

| Rule | q never gets a way | q gets one before it expires |
| --- | --- | --- |
| Keep q's room | All of q lapses. 40 of p stay on the cut fibre beside idle room, and lapse if they expire first: 90 in all. | 40 of p stay on the cut fibre, and lapse unless their expiries outlast the fence. |
| Let p move, as now | All of q lapses: 50. | 40 of q lapse. |

Keeping the room never carries more traffic, and its bad case needs nobody to act. Keeping it only from moves that would outlast q was considered, and not built:
it leaves protected sessions on the cut fibre for up to a `max_ttl`, for a path that may never return.

**Test.** `TestKnownIssueMovesTakeTheRoomOfThoseThatGetAWayRoundACutLater`. The other side is `TestNoRoomIsKeptFromMovesForThoseThatCannotRenew`.
