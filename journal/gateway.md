# One address for every edge

**Problem.** Every caller had to know which of 400 edges serves a subscriber. The aim for a gateway was under 0.5 ms added at p99, and 50,000 reserves a second on four cores.
Each reserve has its release, so that is 40 µs of CPU a call.

All figures are from `benchmarks/gateway`, with six real edges, on a 32-vCPU guest whose load average was 20 to 70. Each is one run of two or three seconds.
So trust the ratios of CPU. The tails say nothing: a relay that only copies bytes added from -1.1 to 1.2 ms at p99.

## The floor

A hop costs two reads and two writes for a lone call, and two wake-ups. Under load many calls share those, and what is left is coding the headers twice each way.
`experiments/proxies` has a relay that only copies bytes to one edge:

| µs of CPU a call, with one edge | The relay | The gateway |
| --- | --- | --- |
| gRPC, 2,000 reserves a second | 50 | 96 |
| gRPC, 15,000 | 12 | 34 |
| JSON over HTTP/1.1, 2,000 | 61 | 156 |
| Added at p50 in the first row, ms | 0.15 | 0.22 |

## What carries the calls

| Unary gRPC, with 50,000 reserves a second offered | µs a call | Carried | MiB | µs at 2,000 a second |
| --- | --- | --- | --- | --- |
| `httputil.ReverseProxy` | 189, 250 | 7,600, 4,800 | 801, 238 | 328, 325 |
| grpc-go with opaque messages, which serves no JSON | 64, 69 | 20,300, 21,700 | 328, 192 | 222, 178 |
| The edge's own servers and our own client, with a goroutine a call | 50, 62, 64 | 21,000 to 22,400 | 85 to 109 | 169 |
| That, with each stack grown once at its start | 43, beside the 50 | 28,500 | 140 | |
| That, with a yield before each write | 46, beside the 50 | 24,100 | 129 | |
| **No goroutine for a small call** | 23, 24 | 35,200, 44,200 | 95, 73 | 102 to 117 |

In the last row the gateway used 1.6 and 2.1 of its four cores, and the callers and edges were short of CPU too. So 50,000 is an inference, of 2.4 cores. That was wrong: [on a quiet machine](doors-on-a-quiet-machine.md) it takes about 3.6.
A `BatchStream` costs 6 to 7 µs an operation, and did carry 50,000. JSON over HTTP/1.1 costs 66 µs at 12,000 a second, of which a quarter is system calls. It has no shortcut, which by its profile would save about a fifth.

I had guessed that the libraries' clients were the cost, with their goroutines and separate writes. Our own client alone was hardly better than grpc-go.
The cost was the goroutine: growing its stack (17%), partly under a connection's lock, and the request and header maps around it.
So the caller's reader now sends a small call, and the edge's reader answers it. Anything unusual declines to the general path before a byte is sent, and both paths share their routing, limits and errors.

I did not build passing unary calls on as tagged batches of one stream. A `Result` has no `expiresIn`, a `wait` holds up later calls of its id there, and an edge has only 256 streams.
Passing bytes on unread has none of those differences, and a gateway needs no upgrade for a new field.

## A dead edge

A call may rightly wait 10 s, so its age does not show that its edge is dead. A ping does. One goes out when 100 ms pass with nothing heard, and after 0.6 s new calls fail at once.

Until then calls pile up, and so they do at an edge that answers pings but no calls. A fixed limit for each edge is either too low for the hottest one or too high for a dark region.
So a token's calls to one edge may grow only while sixteen times as much would still fit. Each stuck edge then takes a share of what is left, and never all of it.
Without that rule, eight stuck edges made the test's calls to a sound one fail. A caller's connection has more places than the memory allows, and its window never waits for an edge.
With the second busiest edge paused, the others' calls gained 0.34 ms at p50, against 0.35.

## Tokens

The gateway cannot check a token, and should not be able to: the digests would make it worth stealing. But an edge shares its time by connection, so tenants must not share one.
A token gets its own connections once an edge has accepted it. At first any status 200 counted, but a Connect stream says 200 and then refuses, so made-up tokens would each have had a connection to every edge.

Callers' connections were first shared by all, and a token that opened too many cost a quiet one its own. Each token is now a party at the port, as a tenant is at an edge.
That brings the edge's turns with it, which the tables above lack. In one pair of runs a saturated gRPC call went from 22.4 to 24.9 µs, a sparse one from 119 to 125, and JSON at 10,000 a second from 66 to 82.

An edge on loopback takes calls with no token. A gateway with TLS in front of one would look closed and be open, so it passes nothing to such an edge.

## The directory

The plan is opaque, large and only for operators, so nodes serve a directory. A client asks a different node each time, since any one may be cut off. A long poll would have stayed with that one.
With steward machines it asks only those, or a stolen edge's key could claim every subscriber. Any seed may give the first directory, which made a saved copy needless.

The gateway sends the edge both headers, so a stale directory cannot book the wrong edge's links. The edge's refusal has the code of an id that has ended, so the gateway turns it into `unavailable`.

A frozen gateway holds requests that their callers have given up and released elsewhere. After 17 s of `SIGSTOP` it passed on all three kinds in the test. It now notices a gap in its own pulse, and refuses what it reads in the next second.
Bytes that it had already queued for an edge still go, as they could from any router.

## The gate

A viewer who pauses comes back with an id that is dead for a minute, perhaps at another gateway.

| Option | Why not |
| --- | --- |
| Let the edge revive the id | The dead minute is what makes a late Reserve harmless. |
| Put the time into the id | Each change of period needs room for two, so a full link drops its viewers. |
| Find the viewer by `List` | It grows with the edge's table. |
| Try `Reserve` along a series of ids | Once the first is forgotten, it is admitted beside the live second. |

So the gate first reads the whole series, and only then admits the first id that has not ended. A playing viewer costs one read, and a new one three calls.

The half of the ttl is judged by the edge's clock, as its answers show it. A gateway whose own clock was late would never extend.

Sixteen requests for one id at once were refused with `QUOTA_ON_ITS_WAY`: each Reserve ends the wait of the one before. The gate now keeps its own second, and asks again within it.

## The same outcome as at the edge

The gateway at first turned every gRPC error into `internal`. An edge sends a status with no message in one frame, and the gateway's server followed those headers with an empty frame of data.
The tests used Connect's client, which takes a status from the headers wherever the response ends, and grpc-go does not. Moving the status into trailers mended it, but gRPC's retry policies
act only on the one-frame form. So the server now ends any response without a body in its headers, as net/http does.

A seeded test now makes about 3,000 calls both ways, with every method and both libraries in 22 combinations of protocol, codec and compression. Another compares malformed requests on the wire. With a reading of the code against RFC 9113, that work found:

| Fault | Cause |
| --- | --- |
| An *edge's* refusals of gRPC with JSON had no status. | Its server ignored announced trailers. The gateway had worked round that for itself. |
| gRPC over HTTP/1.1 got no status. | It was put in trailers, which that server does not send. |
| What the gateway's server refused by itself reached gRPC callers as JSON. | It took all that goes to a handler for Connect. |
| A repeated header kept only its last value. | |
| An interim response passed for the final one. | No edge sends the gateway one. |

One difference is meant. A message over the limit is refused before an edge has judged its token, so it gives `resource_exhausted` even with a bad one.
The uplink is lenient where no answer depends on it: it does not check that a window stays under 2³¹, or a `content-length`, and it closes without a GOAWAY.

## With TLS

Both hops had TLS, on 6 or 8 edges in a network namespace. The machine's load was about 90 to 100 on 32 cores, so the CPU says more than the times.

| Way, reserves a second | Gateway's µs a call, plain | With TLS | Added p50; p99 in ms, plain | With TLS |
| --- | --- | --- | --- | --- |
| gRPC, 2,000 | 99, 118 | 112, 109 | 0.21; 1.61 and 0.25; 1.24 | 0.31; 0.80 and 0.43; 1.73 |
| gRPC, 20,000 | 21.5 | 24.0 | 9.03; -4.45 | 6.28; 19.39 |
| gRPC, 50,000 offered | 23.9, with 23,600 carried | 23.1, with 19,100 | Saturated | Saturated |
| Streams, 50,000 | 3.3 | 4.3 | 1.88; 5.62 | 2.21; 5.64 |
| JSON, 2,000 | 133 | 142 | 0.28; 0.90 | 0.52; 1.94 |

TLS costs a unary call up to an eighth more. In the saturated runs the gateway got about one core, and calls straight to the edges took 45 ms and more at p50.
