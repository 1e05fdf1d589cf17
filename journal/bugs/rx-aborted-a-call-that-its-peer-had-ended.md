# Rx aborted calls that their peer had ended

**Found by** a model tester.

**How it showed.** Each of 20 calls that ended at the other gateway got an abort from the first.

**Cause.** The gateway that had served a call took any release for a stranger's.

**Fix.** A gateway that ends another's call marks its group in the same step. One that has missed events reads them before it calls a session lost.

**Cost.** Such a termination has one more `CHANGED` event. If a fenced edge refuses the mark, the needless abort still comes.

**Tests.** `TestACallThatItsPeerEndsAtAnotherGatewayIsNotAborted`, `TestAGatewayAbortsOnlyTheCallsThatAStrangerHasReleased`.
