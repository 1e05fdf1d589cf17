# A repeated answer undid an early raise

**Found by** a model tester.

**How it showed.** An early UPDATE was granted 8,064 kbps. The 200 repeated the 183's SDP, and the booking fell to 164.

**Cause.** The example asked again with the INVITE's stale offer and answer.

**Fix.** No rate falls between an early answer and the ACK. Skipping the repeat would not do, since a lower fork may lose, and a lower re-INVITE may fail.

**Cost.** A call that lowers its rate early keeps the higher one until its next offer.

**Tests.** `TestARepeatedAnswerUndoesNoEarlyRaise`.
