# A call was served after its `grpc-timeout`

**Found by** a model tester, in the review of the gRPC server.

**How it showed.** A call's headers arrived, and its message came after the timeout that they named. The edge served it, although the caller had given up.

**Cause.** The server left deadlines to the client, whose reset travels behind the message.

**Fix.** The server counts the timeout from the headers. Any part of a request that comes later ends the call with `deadline_exceeded`, and is not read (`rpc/timeout.go`).
That moment is never before the client's own deadline. A malformed timeout is ignored, as it was. For its unary calls over HTTP/2, Connect checks its own timeout after reading the body.

**Cost.** Two readings of the clock for a unary call that has a timeout.

**Test.** `TestAMessageThatComesAfterItsTimeoutIsNotServed` fails without the fix, for unary calls and streams.

**What is left.** A timeout is relative, so a call that is held up together with its headers has the same bytes as one that was just sent, and is served.
A request that arrived in time can still take effect after its deadline, as in any gRPC service.

## It still was, over HTTP/1.1

**Found by** a model tester, on real processes (`late-message.py`), for Connect's JSON and protobuf and for gRPC-Web.

**Cause.** fasthttp reads a small body before it calls the handler, so Connect began to count only after the body.

**Fix.** The handler's context has a deadline, counted from the request's first byte (`http1/exchange.go`). Connect then answers `deadline_exceeded`.

**Cost.** One more timer for a request that names a timeout.

**Test.** `TestACallersTimeoutCountsFromItsRequestsFirstByte` fails without it.

**What is left.** A request that is pipelined behind another is counted only from when the server turns to it.
