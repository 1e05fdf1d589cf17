# Rx granted an update that the edge had rejected

**Found by** a model tester.

**How it showed.** On a fenced edge, a removed stream of 6,000 kbps got 2001 and stayed booked. The end of a fork got 2001 too, and the next update then took a call of 6,080 kbps down to 80.

**Cause.** An update was granted if the reservations covered it. But the next update builds on what the edge has recorded.

**Fix.** A rejected update is granted only if it changes no media. A lowering that goes unanswered is still granted, since it may have taken effect, and the gateway repeats it until the edge has it.

**Cost.** A fenced edge that is short of quota now refuses a lowering with 5063, at which Kamailio hangs up.

**Tests.** `TestAnUpdateThatTheEdgeRejectsIsGrantedOnlyIfItChangesNothing`, `TestALoweringThatDidNotReachTheEdgeIsMadeUp`, `TestALoweringThatIsMadeUpLeavesNoLaterGrantUncovered`.
