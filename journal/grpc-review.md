# A second reading of the gRPC server

`server/rpc` (see `transports.md`) was read by a model that had not written it, against RFC 9113 and gRPC's protocol, and run against h2spec.
No wrong answer to a well-formed call was found, and no hang. What was found:

| Finding | Now |
| --- | --- |
| Windows bound one call's memory, but a connection has 4,096 calls. By arithmetic, one could hold 1 GiB of unfinished requests, even as health checks with no token, or 600 MB of pages that it never read. | Connections count what they hold, and past a limit their calls are refused. |
| Each connection that only sent pings could pile up 1 MiB of replies. | They count too, and past twice the limit such a connection is not read. |
| A page that waited for a sync counted as one operation. | It counts for its size. |
| Trailers on a request closed the connection, and failed its other calls. | They end the request. |
| Malformed headers, wrong lengths and frames for calls that had not begun were accepted. A refused call's id could be used again. | They are errors. |
| `application/grpc+json` was decoded as protobuf, on a connection that had begun with protobuf. | It is refused. |
| A refusal of compression did not say what is accepted, and a wrongly flagged message had the wrong code. | As the protocol says. |
| No test failed if padding was not given back to the window. | One does. |

**Refusing, not stalling.** The natural way to bound memory is to withhold the connection's window. But clients interleave their calls, so every
request could be half sent when it ran out, and none would finish. A stream's requests are left out of the count: flow control is how a bulk load is
meant to be slowed, and 256 streams hold at most 128 MiB.

**h2spec** wants an answer to a plain GET, so it ran on a copy with one line changed to route everything to one method. It passed 122 of 146 cases before, and 142 after.
The suite follows RFC 7540. Two of the four want errors for priorities, which RFC 9113 dropped, and two for data on a closed stream, which it allows to be ignored.
gRPC's Python library passed over TLS, directly and through nginx. Node's, Connect's, grpcurl and h2load passed without TLS.

**Left as it was.** `grpc-timeout` is ignored: the clients cancelled at their deadlines. The count does not cover what a connection reads ahead (about 128 KiB
each), or the bodies of Connect calls (256 KiB each, and only with a token). A settings frame costs time for each open call.

## The run that fell seconds behind

One of three runs had left unary calls seconds late at 25,000 reserves a second, and I expected a hole in the rule for shedding. There was none to find. With only a third of its
core, an edge at 20,000 a second shed and stayed within 175 ms. With 30% its p99 was 561, since the generator releases every refused id and releases are
never refused. Paused for 0.3 s at 25,000 on a calm host, it shed, and p99 was 266 to 668.

Pauses of 0.15 and 0.5 s on a host that was withholding CPUs gave a p99 of 9 s, with the edge only 18 to 25% busy. The backlog was in the generator, which had a goroutine for each waiting call.
I tried a limit on those, saw no difference in five pairs of runs, and dropped it. In those runs the generator had had CPU to spare, or nearly. On three cores it fails at will:

| Calls under way, for each of four generators | p99 at 40,000 a second, ms | The edge's core |
| --- | --- | --- |
| No limit | 6,849 and 10,289 | 16%, 25% |
| 2,048 | 844 and 745 | 61%, 66% |
| **512** (kept) | 78 and 549 | 76%, 73% |

The first run's own output is gone, so that it had this cause is an inference.

**Longer turns for streams** are not proven. Slices of 24 KiB had the lower p99 in seven of nine pairs, but five of those seven met a withheld core, and the other four pairs split evenly. A first slice of 32 KiB after each wait was worse
in three of four pairs, and in both floods. The slice stays at 8 KiB.
