# What `fence end` had ended away from home read as expired

**Found by** a model tester, on real processes. The case of a late steward was a known issue.

**How it showed.** An edge with nothing on its home's links stopped, got `fence end`, and returned after the expiries. All 20 events were `KIND_EXPIRED`, and would be billed in full. So were those of any steward that the edge did not reach in 3 s.

**Cause.** The command skipped a steward that held nothing, and the edge waited for others only if home told of the order. It could not wait for long, since what has expired takes room on other links too.

**Fix.** The command tells home first, whatever that holds. The edge logs the order's time for each steward with which it has yet to check in. Whatever expires after that time on such a steward's links ends as dropped, so no longer wait is needed.
After a refounding the order waited for the expiries, which waited 3 s for it and then won. It now goes first.

**Cost.** The command takes one more commit, and waits until home too finds the edge silent. That was not timed. The log has one more field, so the part for a late steward waits for `finish-upgrade`. A refounding keeps no order's time, which stays a known issue.

**Test.** `TestAForfeitReachesAHomeThatHoldsNothing`, `TestWhatAnOperatorEndedIsDroppedEvenIfItsStewardIsLate`.
