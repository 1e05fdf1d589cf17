# A node that was many plans behind was never sent the whole plan

Found by chaos, in [the refused work](../the-refused-work.md).

Its changes came out of order, so it could use only one or two a second. Each gain restarted the 2 s after which it is sent the whole plan.

**Fix.** Those 2 s count until it has the version that it lacked when they began.

**Cost.** A slow node is sent the whole plan more often. That was not measured.

**Test.** `TestANodeCatchesUpOnManyChangesThatArriveOutOfOrder`.
