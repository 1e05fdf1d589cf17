# A power loss undid an expiry that a leap had delayed

**Found by** a model tester who read [the fix for leaps](../wrong-clocks.md#a-leap-that-no-stopwatch-saw), and showed it in the simulator only. No release had it.

**How it showed.** A rebooted cluster of one answered `not_found` at the end of a hold, and lost power at once. The id then gave `unavailable`, and held its capacity again.

**Cause.** An answer that rests on an expiry waits until the log's time has passed it. That went by the stated expiry, which the leap had long passed.

**Fix.** It goes by the delayed one, which can cost one more sync.

**Test.** `TestAPowerLossDoesNotUndoAnExpiryThatALeapDelayed`.
