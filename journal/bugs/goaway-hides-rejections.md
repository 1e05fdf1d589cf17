# Behind nginx, some rejections reached a Go caller as `Unavailable`

**Found by** a model tester of the clients, with `nginx-turns-rejections-into-unavailable.py`. [One of our fixes](modify-lands-late-or-twice.md) made it.

**How it showed.** With no fault, 128 and 154 of 24,000 Reserves that could never fit were said to "yet take effect". The raw stubs failed 115 calls outright. The fifth release's client had none of either.

**Cause.** That fix stopped gRPC from sending anything again by itself, because HAProxy says REFUSED_STREAM of calls that the edge has applied. gRPC has one switch for that and for calls which a GOAWAY names as never taken.
We expected a GOAWAY only at a clean stop, but nginx sends one after every 1,000 calls.

**Fix** (`client/goaway.go`). The client sends a unary call again if a GOAWAY has turned it away. gRPC tells the two cases apart only in the text of its error, so that is matched, and the test fails if a new gRPC changes it.
Turning the switch back on would apply batches twice again. A stream that opens just as the GOAWAY comes still fails with `Unavailable`, as one that is cut does.

**Test.** `TestACallThatAGoAwayNeverTookIsSentAgainAndItsRejectionBelieved` in `client`.

**It came back behind `HTTPS_PROXY`.** A model tester of the clients found that with `https-proxy-hides-rejections.py`: about 180 of 24,000. The option that names the proxy in errors replaced this one, since gRPC keeps only the last `WithUnaryInterceptor`.
Both are now chained. `TestACallThatAGoAwayNeverTookIsSentAgainThroughAProxy` fails without that.
