# Members that were put back to before a refounding elected a leader

Found by chaos, in [the refused work](../the-refused-work.md).

Four of five members were put back. The fifth had the later generation, so it answered no probe and passed for silent, although its pongs named the later plan. The old generation elected a leader before that plan arrived, and could have granted a link twice.

**Fix.** A probe that needs witnesses waits while a node with authority names a plan that it lacks, and still answers pings (`replica/jury.go`).

**Cost.** Such a start waits for the plan. No format changes.

**Test.** `TestMembersThatArePutBackToBeforeARefoundingWaitForThePlanThatAMemberNames`.
