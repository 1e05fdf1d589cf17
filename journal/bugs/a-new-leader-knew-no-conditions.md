# A new leader knew nothing of its edges' conditions

**Found by** repeating `verify/e2e` on an overloaded machine. `TestADrainedLinksNumberServesANewLink` failed twice in 22 runs, each time a few seconds after an election.

**How it showed.** `apply` gave a new link a new number, although status had shown two removed links as drained.

**Cause.** A number is reused only once every holder is known to follow the current plan. An edge said which plan it follows, and whether its disk had stalled, only when it renewed.
So for up to 10 s a new leader knew none of that.

**Fix** (`report` in `edge/account.go`). A restatement carries the edge's condition too.

**Test.** `TestANewLeaderKnowsTheConditionOfEveryEdgeThatIsInTouch` fails without it. The end-to-end test is unchanged.

**Cost.** A restatement is longer by one condition, and the edge looks once more at each of the account's links to make it.
