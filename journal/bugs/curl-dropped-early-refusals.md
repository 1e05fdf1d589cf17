# curl dropped early refusals

A caller with a wrong token often saw "Stream error in the HTTP/2 framing layer" from Debian's curl 7.88, and not the refusal. A model tester got it in 31 of 100 calls at an edge and in 85 of 300 at a gateway, and never over HTTP/1.1.

## The cause

A token is refused on the headers alone, and curl sends the body in a later write. So the answer could leave before the request had ended. The server then reset the stream with `NO_ERROR`, to stop the upload.

That is correct. RFC 9113, section 8.1, allows it, and forbids a client to discard the response for it. `net/http` and grpc-go both send the same reset. But this curl is the one that Debian 12 ships, and a wrong token is a caller's first mistake.

## What was tried

The table counts the calls at an edge that went wrong, on a busy machine.

| The server | A body of 2 bytes | A body of 200 kB | `Expect: 100-continue` |
| --- | --- | --- | --- |
| Answers early and resets | 8 of 100 lost the answer | 20 of 20 | 10 of 10 |
| Answers early, with no reset | 13 of 100 hung | 17 of 20 | 10 of 10 |
| **Answers when the request has ended** | 0 of 100 | 0 of 20 | 0 of 10 |

The first guess was that the reset alone was at fault. But on an error status curl stops sending, without ending its side of the stream, and then waits for the stream to close. So the headers have to wait too.

## The fix

A whole answer to a request that is not gRPC now waits for the end of that request. The body is discarded as it comes. The answer goes at once, as before, if the request states no length, if the rest does not fit the window that the client already has, if the method streams its requests, or if the connection holds too much memory. It also goes once the request has stalled for two of the connection's looks.

A caller without a token gains nothing. It could always make a refusal wait, and for longer, by giving it no window. The waiting answer is counted against the same memory, and against the connection's limit on calls.

An upload of unknown length, such as `curl -T -`, can still lose its refusal. The server cannot tell it from a stream whose client waits for an answer before it sends more.
