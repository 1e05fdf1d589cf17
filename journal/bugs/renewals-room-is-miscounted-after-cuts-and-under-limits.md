# In doubt, the renewals' room was miscounted after cuts and under limits

**Found by** a model tester, on real processes. [Keeping that room from moves](renewals-room-is-given-away.md) had caused the first case, and [the next fix](room-is-kept-for-renewals-that-need-none.md) the others.

Each takes one power loss, on sole links that are at most 40% full. The fixes are in `edge/restored.go`, and each test fails without its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a cut, 40 of 50 protected sessions lapsed beside free room. | It was kept for a path with no protection, whose renewals the cut barred. | A route that is not `renewable` has no room kept from moves. | `TestNoRoomIsKeptFromMovesForThoseThatCannotRenew` |
| Under a class's limit, 10 of 10 changes of channel were rejected, though they fitted. | A renewed channel counted both as used and as yet to renew. | Each limit has its own sum of the streams that flow already. | `TestARenewedChannelCountsOnceUnderALimit` |
| After a cut, moves took a limit's room, and 10 of 20 sessions lapsed. | The streams of other classes were taken off that room. | The same. | `TestStreamsOutsideALimitLeaveItsRoomKept` |
| After a cut, moves took a link's room, and 19 of 25 sessions lapsed. | The streams of a route that leaves were taken off the room of one that stays. | Streams are taken only off the room of groups. | `TestStreamsThatLeaveALinkLeaveTheRoomOfSessionsKept` |

**Cost.** If a cut link comes back before its restored reservations expire, moves may have taken their room on their other links. [The same goes for a way round the cut](moves-take-the-room-of-those-that-get-a-way-round-a-cut.md).

## Where those that stay are in groups too

The last case stayed open there, and 34 of 40 sessions lapsed, since one sum for each link could not tell whose streams flow.
Each route now has its own sums too (`edge/flowing.go`), and only those of the routes that stay are taken off their room.
`TestStreamsThatLeaveALinkLeaveTheRoomOfOtherChannelsKept` fails without that. `TestAChannelThatHasBeenRenewedCountsOnceAgainstMovesWhileOthersLeave` fails if nothing is taken off.

**Cost.** In doubt, a change to a member of a partly renewed group takes look-ups for each of that group's routes, up to eight. A wider group has no such sums, so while others leave a link its renewed stream can count twice against moves.

**What is left.** A limit that is added during the doubt begins with empty sums, so channels that were renewed before count twice under it. Changes of channel are then rejected though they fit, until the other viewers renew:
`TestKnownIssueARenewedChannelCountsTwiceUnderALimitThatIsAddedInDoubt`. That keeps too much room. No case of too little was shown, and a limit gets a new number when classes move across it.
