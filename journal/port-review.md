# Rereading the API port

The port's limits were tried again with other inputs of the kinds that had broken it, on an edge with `GOMEMLIMIT=256MiB`. The figures are its peak resident memory, one run each.

| Input | Before | After | Cause |
| --- | --- | --- | --- |
| 1,500 unfinished `WatchEvents` requests on one connection | 419 MiB | 40 MiB | It was registered as a bulk stream, which is neither counted nor timed, yet it read its request before it counted as a stream. |
| 500 HTTP/2 connections that each leave one page of `List` unread | 254 MiB | 87 MiB | Only requests were refused, and only on connections that already held something. |

Ten more such inputs stayed under 210 MiB. The slowest was 200 gzipped JSON bodies of 80,000 options each, which held `/healthz` up for 10 s on a machine with a load of 100. That is left: it takes a token with the role reserve.

Other faults that reading and probing found:

- gRPC over HTTP/1.1, as from a proxy that was set up for plain HTTP, took effect and lost its status, which travels in trailers. It is now refused first. Sending trailers would not do, as such proxies drop them.
- Connect reads a body that is past the limit to its end, in order to report its size. One that announced 9 GB got no answer.
- `application/json; charset=ISO-8859-1` got an empty 415.
- On loopback, a proxy's probe of `/healthz` without a `Host` got 403.
- With few file descriptors, streams could take every connection for good, and nothing was logged.
- A stream decoded a batch and then waited for room, and a decoded batch can be fifty times its bytes. It now waits first.
- The Go client sent no pings, so a watch on a machine that had lost power hung. It also gave up at a proxy's reset of the stream, which gRPC reports as `internal`.
