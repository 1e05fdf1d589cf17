# The client called a split batch undone

**Found by** two model testers, by reading.

**How it showed.** An edge of an earlier release skips the unknown field `atomic`, and decides each operation by itself. If it admitted one direction and rejected the other,
`Client.Atomic` returned an `OperationError`, which says that nothing took effect. A stand-in for such an edge shows it: `TestABatchThatAnEarlierReleaseHasSplitIsNotCalledUndone`.

**Fix.** No atomic batch has a failure beside a success. `AtomicError` gives such results the code `Unimplemented`, for which `MayHaveTakenEffect` holds, and nothing is retried.
If all succeeded, or all failed, the answer was true already.

That tells the caller, and does not prevent the split. A field of its own for the operations would, since an earlier edge would see an empty batch, but a batch would then have two shapes for good.

Rx needs no such check. It finds an edge only by `subscribers`, which a topology may have only once every node knows atomic batches.
