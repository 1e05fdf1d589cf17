# A stop still answered `canceled` over HTTP/2

**Found by** a model tester of [the first fix](a-stop-answers-canceled.md), with `stop-answers-canceled-over-http2.py`.

**How it showed.** JSON Batches waited for a failed disk, and the edge was stopped. Over HTTP/2, 64 of 80 got `canceled`, and their admits were live after the restart. HTTP/1.1 gave `unavailable`.

**Cause.** The handler's `unavailable` could no longer be sent once its context had ended. The server then wrote out the error of that send, if it won a race with the closing of the connection.

**Fix** (`Stream.run` in `serve/rpc/stream.go`). A call that fails once its connection's context has ended gives `unavailable`, whatever its handler returned. That covers operators' calls too.

**Test.** `TestAStopNeverTellsAWebCallThatItWasCancelled` fails without it, in about 580 of its 1,600 calls. The script holds.

**Cost.** None.
