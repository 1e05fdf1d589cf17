# A cut-off edge renewed no Rx call

**Found by** a model tester.

**How it showed.** A refresh got only the time that the call had left, while a new call got more. The call was aborted as expired.

**Cause.** An admit asked for half of the time again and again, and a renewal asked only for the whole.

**Fix.** Both go through `settleForLess`. A renewal stops once half is less than the call has.

**Cost.** A few more calls to an edge that is cut off.

**Tests.** `TestAnEdgeThatIsCutOffRenewsForTheTimeThatItMayPromise`.
