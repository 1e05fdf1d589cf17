# In doubt, a viewer who had renewed gave away its channel's room

**Found by** a model tester, on real processes.

**How it showed.** A sole link was 40% full, with two viewers on each channel. After a power loss one of each renewed, and then changed to a channel that nobody watched. 40 of the other 50 found no room to renew.

**Cause.** The change freed one stream and took another, so it needed nothing and was never put behind the renewals. But the restored viewer still needed the stream that was freed.

**Fix.** `renewalsBeforeSwap` in `edge/renewals.go` treats such a change as a raise, unless it joins a stream that is flowing or restored.

**Test.** `TestAViewerWhoHasRenewedFreesNoStreamThatRestoredOnesNeed` fails without the fix.

**Cost.** Such a change of channel is rejected once the fence, the use and the renewals would pass 95% of the link, or if they need more quota while the steward is silent.

**What is left.** Restored viewers that have yet to follow their path onto the link [are not seen to need the stream](a-change-of-channel-after-a-cut-takes-the-renewals-room.md).
