# A stream that had ended kept its unread message for ever

**Found by** a model, by reading. It was confirmed on the RPC server alone, and not on real processes.

**How it showed.** A stream's handler returned while its last message waited for the client's window. If the client stayed connected and never read, the call stayed too.
It had given up its place among the streams, so nothing bounded the number of such calls, and their bytes counted towards the limit at which other callers are refused.

**Cause.** `endStalled` spared every stream, since a slow reader of events may only fall behind.

**Fix** (`internal/serve/rpc/held.go`). A stream is spared only until its handler returns. After that its last message has as long to be read as any other response.

**Test.** `TestStalledCallsAreEndedButStreamsAreNot`, which failed before. Its two stories of unread streams had handlers that returned at once, and so demanded the bug. They now demand a reset, and two with running handlers demand that those are spared.

**Cost.** A caller that closes its side of a `BatchStream` and then does not read for that long loses the last answers, and has to repeat those operations. A stalled watcher whose stream has ended gets a reset, and learns the cause when it asks again.

**A regression.** A model tester of the change found it (`steady-reader-of-a-stream-is-reset.py`). The last message can gather thousands of answers, so a caller that read one batch every 2 s was reset after 31 of 40.
The time now counts from when the last bytes left. `TestTheEndOfAStreamWaitsForAReaderThatKeepsReading` fails without that.
