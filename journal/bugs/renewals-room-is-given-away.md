# In doubt, the renewals' room went to the wrong requests

**Found by** a model tester, on real processes, for the first three rows. The others were its leads, and were shown on simulated machines.

Each case is one start in doubt, on a link that the edge has to itself and that is under 45% full. Every session should then [have room to renew](../surviving-doubt.md).

| How it showed | Cause | Fix (`edge/renewals.go`) |
| --- | --- | --- |
| 192 restored reservations were raised, and the other 308 lapsed. | Any change of a restored entry passed for a renewal. | On each link, a change goes first only with what was kept for that entry alone. |
| 30 calls on another link hung up, 330 newcomers got in, and 230 of 500 sessions lapsed. | Less room was kept once more had ended than renewed, anywhere on the edge. That says nothing of sessions whose renewal is not yet due. | All of the room is kept where it is *assured*: the link or limit has one sharer, and its fences leave room for all that was restored on it. |
| At 44%, a regain was rejected until its expiry. | It ranked as a newcomer, and those stop at 95%. | A regain ranks with the renewals. |
| A session could not put back a lost raise, once newcomers had filled the link. | The same. | An Extend that names a later revision than its entry's shows a lost Modify. The next Modify ranks with the renewals. |
| After changes of route 44 of 140 could not renew, and after changes of channel 48 of 160. | As in the first row. | The same. A member frees nothing of a stream that others keep, and takes nothing by joining one that is restored. |
| After `link-down`, moves took the protecting link, and 44 of its own 80 could not renew. | The mover, and any change that followed its path, ignored the restored ones. | A move leaves assured room to those that lie on the link. A raise of a stranded reservation is a raise like any other. |

A move that is held back claims no quota, since a claim would keep the renewals out as well. It is tried again each second.

**Tests.** These fail without the fix: `TestChangesOfRestoredReservationsLeaveRoomForRenewals`, `TestHangUpsGiveAwayNoRoomThatIsAssured`, `TestWhatAnEdgeHasLostIsNotBehindTheRenewals` and `TestReservationsThatLeaveACutLinkDisplaceNoRestoredOnes`.
`TestAChangeThatTakesNoMoreThanItsRenewalIsNotBehindTheOthers` holds on to what worked before.

**Cost.** Where room is assured, it is kept even for callers who never renew, until their reservations end. Meanwhile new requests stop when the fence, the restored and the rest reach 95%, and moves stay stranded at 100%.
With hour-long ttls that nobody renews, `go run ./benchmarks/recovery/outages -only power-loss-untrusted -fill 0.44` has 126 false rejects (0.087%), where it had 1. With 90 s ttls, or at 60%, nothing changes.
On any link without room for all renewals, a restored reservation can no longer be raised, or take a new route or stream.

**What is left.** On a shared link, or one that had no room for all, the room still falls once more have ended than renewed, and moves still rank with renewals.
Keeping all of it there more than doubled the false rejects of callers who never renew, and another edge could take it anyway.
No room is kept for what no backup had, beyond the last 5% of the link, since the edge cannot know how much that is.
