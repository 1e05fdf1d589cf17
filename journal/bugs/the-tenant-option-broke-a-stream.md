# Options.Tenant broke a stream

**Found by** a model tester, with `tenant-option-breaks-a-stream`.

**How it showed.** A burst of large operations ended a `Stream` with "the message has 263228 bytes".

**Cause.** The tenant was filled in after the batch had been measured.

**The fix.** `Submit` and `SubmitAtomic` fill it in first.

**Cost.** One more copy of each operation, with that option only. Not measured.

**Test.** `TestAStreamLeavesRoomForItsClientsTenant`.
