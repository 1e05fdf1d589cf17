# Rx granted an update that the edge had rejected

**Found by** a model tester.

**How it showed.** On a fenced edge, a removed stream of 6,000 kbps got 2001 and stayed booked. The end of a fork got 2001 too, and the next update then took a call of 6,080 kbps down to 80.

**Cause.** An update was granted if the reservations covered it. But the next update builds on what the edge has recorded.

**Fix.** The gateway keeps a covered update that the edge has rejected or left unanswered, builds on it, and repeats it until the edge has it. The end of a fork is refused.

The first fix refused every lowering that the edge rejected, at which Kamailio hung up. Granting it with no later write would bring the leak back.
But the later write could undo a return to the old rate, which looks like a refresh to another gateway. That gateway aborted the call then, unless it had died, which left the call uncovered.
So only the gateway whose stamp the edge holds may grant media that the edge has not recorded.

**Cost.** At any other gateway, an update with media is refused while the edge takes no changes, and an unanswered lowering aborts the call. The gateway's file has one more field. A gateway of 0.7.0 does not keep to the rule.
A model tester showed that this takes in a refresh with the same media, which used to be granted, and a call's own gateway after an upgrade from 0.7.0. Such a refresh looks just like a return to the old rate.

**Tests.** `TestAnUpdateThatTheEdgeRejectsIsGrantedOnlyIfItIsCovered`, `TestALoweringThatDidNotReachTheEdgeIsMadeUp`, `TestALoweringThatIsMadeUpLeavesNoLaterGrantUncovered`.
