# One HTTP/2 server, and limits that cannot lock anyone out

This replaces the split in `one-port.md`.

## The port

**Problem.** Two HTTP/2 servers shared the port behind a sniffer that read a connection's first request. Everything that outside clients
reported followed from that: no settings for 2 s, 44 of h2spec's cases, gRPC and JSON unable to share a connection, and a preference for
HTTP/1.1 under TLS, which broke gRPC behind Traefik and HAProxy.

| Option | Outcome |
| --- | --- |
| net/http for everything, with Connect's gRPC | Not built again. `one-port.md` measured 7,200 to 10,800 unary calls a second, and twice Valkey needs 30,000. |
| grpc-go's server | It cannot serve anything but gRPC. |
| **`rpc` serves every HTTP/2 request, and hands what is not gRPC to an `http.Handler`** | Kept. The bridge is about 200 lines, and the sniffer and the third server are gone. |

ALPN now picks the version. Without it, the first four bytes do, as RFC 9113 says. h2spec passes 141 of 146 cases, with and without TLS.
Two of the five are about priorities, which RFC 9113 dropped, and three about data on a stream that has ended, which it lets a server ignore.

**A consequence that I had not expected.** Once TLS prefers h2, most JSON clients arrive over HTTP/2, where the JSON shortcut did not reach.

| JSON over HTTP/2, three runs on a quiet machine | % of the core at 3,000 a second | p99, ms | p99 at 6,000 |
| --- | --- | --- | --- |
| A goroutine and Connect | 86 | 5.1-5.9 | 19-27 |
| **The shortcut, on the connection's reader** | 74-78 | 3.1-3.8 | 5.2-8.5 |

The sniffer had also sent requests that were typed by hand to net/http, since fasthttp waits in silence at a bare newline. The first
headers of a connection now have their line ends mended instead.

## `wait` on a stream

A stream promises one response for each batch, in order, so a request that waits would hold up every later response.

- Answering out of order would break released clients.
- Sending such a request as a unary call, inside the Go client, loses its place in the order of application, and helps no other language.
- A result that says "later" needs the server to know which operations are waiting, and it cannot tell that from a slow sync.

So a batch may carry a `tag`, and is then answered when it is ready. Calls that may wait are also counted apart from the work in flight.
Otherwise 2,048 waiting calls would have had the edge refuse all the others.

## Watchers

A watcher is only a cursor that polls the node, so a slow one costs a blocked goroutine and one page. It sleeps 20 ms after a page that is not
full, or else each watcher would cost a page for every sync. Events reach a watcher in 21 to 34 ms at p99.

## Limits

**Connections.** Waiting for a free place let idle connections lock out `/healthz`. A new connection now takes the place of the one that has been
idle longest, where idle means that the edge is doing no work for it. That covers half-sent requests too. A victim must have been idle for a
while, or a flood of real callers would close each other's connections in mid-handshake.

**Bodies.** I expected that counting bodies against 32 MiB would be enough. 4,300 stalled clients still took 361 MiB, and 558 with chunked bodies.
A profile showed why: Connect's buffer doubles, and each connection costs 50 to 60 KiB before any body. So a body counts four times, one
with a length is refused before it is read, and a refused one is drained for half a second at most. The limits also fall with the edge's memory.

| 4,300 clients that stall in | Peak MiB | With `GOMEMLIMIT=256MiB` |
| --- | --- | --- |
| A body of 200,000 bytes (2,200 MiB at the release) | 192 | 95 |
| The same, chunked | 209 | 103 |
| JSON over HTTP/2 | 230 | 105 |
| gRPC | 338* | 115 |
| A body of 16,000 bytes | 243* | 83* |
| Their headers | 148* | 51* |
| Nothing, after one request | 113* | 49* |

These are single runs on a busy machine, and `/healthz` answered within 0.9 s in each. The starred ones had `GOGC=50`, on earlier commits.
