# Sessions lapse on a link that drained while its edge was cut off

**Found by** a model tester, on real processes (`cut-then-power-loss-drops-sessions.py`). It is not fixed.

**How it showed.** A cut-off edge's own link drained from 90% to 30%, and the edge then lost power. Only 6 of 60 sessions could renew, although the link was under 45% full.

**Cause.** The fence is the quota that the steward last granted, which was for a link 90% full.

**Why no fix exists.** A cut-off edge is promised to admit from what its clients release. Take two histories. In one, the edge loses power at 30%. In the other, its disk is cloned at that moment, and the original runs on, cut off, and fills the link to 90% again.
The new process and the steward see the same in both. In the second, renewing the 30% overbooks the link, as in [the other cases with no room](no-room-to-renew.md).

The edge could give up released quota in its log while it is cut off, and the next start could pass that on. But it could not get that quota back until the cut healed, so every cut that spans a quiet hour would cap the link at about 55%. That breaks the other promise, with one fault in place of two.

So the 45% counts from when the edge last reached the link's steward. `fence end --keep-restored` within a ttl saves the sessions.

**Test.** `TestKnownIssueSessionsLapseOnALinkThatDrainedWhileItsEdgeWasCutOff` is expected to fail.
