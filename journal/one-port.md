# One port for gRPC and JSON

The split still stands, but grpc-go's server has since been replaced, and the limits on overload extended: see `transports.md`.
HTTP/1 has since moved from net/http to fasthttp: see `json.md`.

**Problem.** Both protocols must share a port, and one core must carry 30,000 unary gRPC calls a second (15,000 reserves and
their releases). Earlier measurements put grpc-go at 3 to 5 times Connect's gRPC, so the one-library answer looked too slow.

**Measured** with `go run ./experiments/oneport`: server in its own process with one Go thread, answering at once; 128 closed-loop
callers on 4 connections; batches of 32; 2 s a run. The range of six runs, on a 32-core machine with a load average of 30 to 80, so
compare rows and do not trust the absolute figures. Server CPU is in µs a reserve.

| Server | Unary /s | CPU | Stream /s | CPU |
| --- | --- | --- | --- | --- |
| Connect serves both, through net/http | 7,200-10,800 | 93-116 | 210k-439k | 2.3-4.7 |
| net/http hands gRPC to grpc-go's `ServeHTTP` | 5,500-8,300 | 114-158 | 283k-475k | 2.1-3.1 |
| **Connections split between grpc-go and net/http** (shipped, with its checks, limits and metrics) | 26,600-35,600 | 27-34 | 305k-425k | 2.4-3.4 |
| grpc-go alone, bare handler (the ceiling) | 28,200-37,500 | 26-33 | 413k-595k | 1.7-2.4 |
| The same with protobuf's standard codec | 27,300-36,100 | 27-32 | 300k-476k | 2.1-3.4 |

JSON over HTTP/1.1 on the shipped server: 10,200-15,700 a second. The first two rows cannot reach the unary target at all; the cost is
net/http's HTTP/2, not Connect. Splitting costs nothing measurable. On the stream the transport hardly matters.

The generated codec (vtprotobuf) was expected to matter. It did nothing for unary calls and saved about a fifth on the stream, with
overlapping ranges. It is kept for that. It does not check UTF-8, so the server must: otherwise one bad id would break `List` for every
standard client.

**How to split, twice.** The first version looked only at the HTTP version: HTTP/2 to grpc-go, HTTP/1.1 to net/http, and under TLS the server
prefers `http/1.1`, so curl and browsers take that. It passed curl and grpcurl. The guess that nobody sends JSON over HTTP/2 alone was wrong: a
generated Node Connect client with `httpVersion: "2"` got a bare 415, as did `curl --http2-prior-knowledge`, and the batch stream had no JSON form.

So the server now reads an HTTP/2 connection's first request and looks at its content type. gRPC clients send no request until they have the server's
settings, so it sends empty ones first, and cuts their acknowledgement out of what net/http is shown. Waiting a few milliseconds to see who speaks
first would have avoided that, but would misroute on a slow network; it was not built.

**What remains.** A connection belongs to one side, so a proxy that opens with gRPC cannot send JSON on the same connection. One that is silent for
2 s goes to gRPC, because gRPC channels connect ahead of need. Browsers do too, which is why the preference for HTTP/1.1 stays.

**Overload.** Work in flight is counted until the node answers, not until the caller leaves: otherwise callers that time out on a stalled disk would make
room for more, without bound. A stream past its window is not read, rather than refused. Its responses go in order, so refusals would only queue behind the slow batch.

The split between two HTTP/2 servers was later replaced: see [one-http2-server.md](one-http2-server.md).
