# `apply` called a link draining that was never lowered

**Found by** a model tester, and confirmed on real processes.

**How it showed.** After a refounding with one edge dark, an `apply` that raised a link said that it "is still draining", and "drains only as sessions end".

**Cause.** A link whose holders are unknown counts as over its capacity, so that nobody reduces the real link. `apply` gave it the words for a lowered one.

**Fix.** It says that the steward does not know yet what edges hold, and what that means if the link has been lowered.

**Test.** `TestApplyCallsNoLinkDrainingJustBecauseItsStewardWasRefounded` fails without it.

**What is left.** `drainingLinks` in the JSON still lists such a link. The command cannot tell whether an earlier `apply` lowered it, and a script must not take it to fit.
