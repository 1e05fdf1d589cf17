# `rejections` left some out

Model testers found three ways, and each answer passed for complete.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `refused-atomic-batch-is-not-listed` | A batch is weighed as a whole, and that answer named no request. The metrics missed it too, so no Rx call was counted. | It names the part that is blamed. | `TestTheRejectionOfABatchSaysWhatWasAskedFor` |
| `rejections-leave-out-a-refused-renewal` | The server had its own list of refusals, and took two errors with one code for repeats. | It asks `Outcome.Refuses`, and compares causes. | `TestEachRefusalOfARenewalIsListedWithItsOwnCause` |
| `steward-machine-denies-rejections` | The list never reaches the core, which is what refuses calls on a steward machine. | It gives the same error as `List`. | `TestAStewardMachineDoesNotSayThatThereAreNoRejections` |

Causes are not compared for an overload, whose text has counts that change with each call and would fill an owner's eight places. No fix has a cost.
