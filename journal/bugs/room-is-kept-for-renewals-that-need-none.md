# In doubt, moves were refused room that no renewal needed

**Found by** a model tester, on real processes. [Keeping the renewals' room from moves](renewals-room-is-given-away.md) had caused both cases.

Each takes one power loss and one cut or reroute, on sole links that are 40% full before and after.

| How it showed | Cause | Fix (`staying`, in `edge/restored.go`) |
| --- | --- | --- |
| One path came onto a link as another left it, and 40 of its 50 sessions lapsed. | Room was kept for all that lay on the link, though a renewal follows its path. | Only routes whose path still crosses the link count. |
| The protecting link had channels with one renewed and one restored viewer, and 15 of 25 sessions that came to it lapsed. | Such a stream counted both as used and as yet to renew. | The edge keeps a sum for each link of what the two kinds of member have in common, and takes it off. |

**Tests.** `TestNoRoomIsKeptFromMovesForThoseThatRenewElsewhere` and `TestAChannelThatHasBeenRenewedCountsOnceAgainstMoves` fail without the fix.
`TestAChannelWhoseRenewedViewersHaveLeftKeepsItsRoomFromMoves` and `TestAChannelKeepsItsRoomFromMovesThoughSomeOfItsViewersLeaveTheLink` hold on to what worked before.

**Cost.** While reservations are restored, a change to a member of one of their groups takes a few more look-ups for each link.

**What is left.** The sums are by route, and cannot tell which channels stay. If two paths that stay share channels, and a third leaves with others, too much is kept:
`TestKnownIssueAChannelOnTwoPathsCountsTwiceAgainstMovesWhileOtherChannelsLeave`. Taking off all streams of the routes that leave was tried. That kept nothing for channels which both stay and leave, which is the commoner case.
This fix [caused further bugs](renewals-room-is-miscounted-after-cuts-and-under-limits.md). New reservations and raises still wait behind the larger, older sum.
