# A missed token kept a gateway from starting

**Found by** a model tester.

**How it showed.** The steward machines were away, and one of two edges had missed a `token add`. A gateway refused to start. No release has this.

**Cause.** The edges' directories differed in their versions alone, and counted as one word against another.

**Fix.** A node also backs the same directory under an earlier version. The fleet begins with the earlier, so a thief cannot raise it.

**Cost.** None.

**Tests.** `TestTwoEdgesAgreeAlthoughOneHasMissedANewToken`.
