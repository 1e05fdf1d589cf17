# A late renewal reordered a batch

**Found by** a model tester, whose record of calls under load had an `Extend` that found no reservation, although an `Ensure` before it in the same batch was admitted. The same seed was clean on 0.9.0.

**How it showed.** A batch had an `Ensure` that waited for quota, and then a `Modify` to 8 Mbps. A late renewal with a lower sequence came meanwhile. The batch's last result said 8 Mbps, and the id had 300.

**Cause.** [An earlier fix](a-waiting-ensure-spent-its-sequence.md) let a waiting request outlast a call with a lower sequence. That call still ended the other waits of the id, and so those that were only kept behind the first. A lower sequence also overtook a higher one of its own stream.

**Fix.** Whatever is kept behind a request that goes on waiting stays there. A lower sequence is kept behind a higher one of its own stream.
An atomic batch is kept behind nothing, so it ends its own stream's waits whatever their sequences, as does an operation for which there is no room to wait.

**Cost.** A call with a sequence, on a stream, for an id that has a wait, looks through the waits once more.

**Test.** `TestALowerSequenceLetsNothingOvertakeAWaitingEnsure`.
