# In `headroom up`, a slow clean stop held up every other fault

Found by the independent fault check, in [the refused work](../the-refused-work.md).

`up` made one fault at a time, and counted the wait for an exit as part of the stop. A node that was stopping waited for one that was down, whose restart waited for the stop.

**Fix.** It waits for a clean stop outside its lock.

**Cost.** None.

**Test.** `TestASlowStopHoldsUpNoOtherFault`.
