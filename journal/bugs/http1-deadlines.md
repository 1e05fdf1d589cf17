# HTTP/1.1: a request had two minutes to arrive, and an answer waited for the next request

**Found by** a model tester: `slow-request-outlives-release` and `pipelined-answer-waits` in the `clients` cases.

**How it showed.** A small Reserve stalled before its last byte, its id was released, and the byte came 76 s later: it was admitted for an hour. And an admit with no `wait` was answered after 1,005 ms, with the request that was pipelined behind it.

**Cause.** Both came of savings. To spare setting deadlines, the 30 s began only in the general handler, which a small request never reaches before it is whole. And fasthttp keeps a response while another request is in its buffer.

**Fix.** The 30 s begin with a request's first byte, and every response gets its write deadline through fasthttp, which then sends it at once (its `server.go`, at `handlerWriteDeadlineSet`). `ReduceMemoryUsage` flushes too, but gives up the buffers after every request.

**Cost.** Each request sets four deadlines, where a busy connection set one a second.

**Left.** The edge cannot see a first byte inside a TLS record that is not whole, or behind a pipelined request, so such a request still has the two idle minutes. Nor can any server bound how long the network holds a whole request. That is why an id's dead minute covers only a copy that arrives within it.

**Tests.** `TestARequestsTimeCountsFromItsFirstByte` and `TestAnAnswerDoesNotWaitForTheRequestBehindIt`, in `internal/serve/http1`.
