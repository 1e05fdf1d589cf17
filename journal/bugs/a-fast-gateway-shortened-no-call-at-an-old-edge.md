# A fast Rx gateway shortened no call at an old edge

**Found by** a model tester. Beside an edge of f3e7481d, a gateway that was 1 h fast granted 25 s to a call that had nearly 600 s left. The call stayed booked past that, with no abort.

**Cause.** Such an edge does not say how long is left, so the gateway takes the least that may be. That is right for stating a lifetime. But it also decided whether the reservation would outlast the call.

**Fix.** That decision takes the most that may be left, by the edge's own revisions and events.

**Cost.** Beside such an edge, a call can be marked as shortened that would have expired in time anyway.

**Test.** `TestAWrongClockShortensACallAtAnEdgeOfThePreviousRelease`.
