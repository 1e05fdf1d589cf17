# An applied Modify read as refused

**Found by** a model tester, on real processes.

**How it showed.** After a break, a session lowered its rate and the answer was lost. The call gave `DataLoss` with `MayHaveTakenEffect` false, so the owner went on sending 25 Mbps against 2 booked.

**Cause.** `Session.Modify` reserves again after `DataLoss`, and repeats the change. Each step counted its own attempts, so the last step's error hid the first one's open outcome.

**Fix** (`client/session.go`). The later steps start from the first one's outcome. The session also renews at once after `DataLoss`, and so learns what the edge holds. The steps after an admit already did this (`afterAdmit`).

**Cost.** None.

**Test.** `TestAnUnansweredModifyStaysOpenThroughReservingAgain` fails without it.
