# Why JSON was slow, and shedding a flood of it

This follows `transports.md`. Figures are from `benchmarks/edge`, in ms. *Quiet* is a 32-vCPU guest that ran nothing else, though its
host often withheld CPUs. *Shared* is one that others kept at a load of 10 to 45, where one binary's rate varied by 60%.

## The causes

JSON passed 5 ms at 2,000 to 3,000 reserves a second. I expected one stall with one cause. Execution traces and `perf` showed three things.

1. **The core was nearly full.** A call cost about 100 µs under load, not 80, and each reserve is two calls. A 3-second trace with no
   collection in it had no stall at all, only a core that was three quarters busy. So any pause took several times its length to clear.
2. **Garbage made the pauses.** For the first seconds of a load there was a collection every 0.4 s, and later one every 4.5 s, with 8 to 16 ms
   of marking (while traced). After the late one, calls waited 20 ms for their turn.
3. **New connections queued behind every waiting call, one at a time.** When answers are late, a client opens more connections, and writes
   a request on each. The 200th then waited for the whole queue 200 times. I found this by reading the code after a p99.9 of 1,606 at 4,000 a second.
   The first release had no such queue, and at 3,000 it had a p99 of 11 where the second had 42 (*shared*, one run).

I had also suspected page faults in a heap that grew to 240 MiB. They were 3%.

## What was built

| Option | Outcome |
| --- | --- |
| Keep net/http, and go around Connect | Not built. Connect's own share was under a fifth, and net/http's garbage and second goroutine would stay. |
| One goroutine that reads every connection, with a library's parser | Not built. It would be an HTTP server of our own, and the system calls would stay. |
| fasthttp's adaptor for the ordinary handlers | Rejected from its source: it reads a body of any size before the token is checked. |
| **fasthttp, a shortcut for plain calls, and the old handlers for all else** | Kept. It adds 5 MB to the binary, for compressors that are never used. |

| p99 at reserves a second (*quiet*, one run) | 2,000 | 4,000 | 6,000 | 7,000 | 8,000 |
| --- | --- | --- | --- | --- | --- |
| net/http and Connect | 2.8 | 11 | 680 | | 569 |
| fasthttp and the shortcut | | 5.0 | | 5.6 | |

In the final runs the top rate was 4,000, 6,000 and 5,000 (*quiet*). With ten other cores busy it missed 4,000 three times, at 7.6 to 9.3, and
Valkey missed 5,000 twice.

The shortcut has no rules of its own. It declines anything unusual or wrong before that has had an effect, and a test sends 1,200 requests
both ways and compares the answers. Four things that net/http did had to be put back:

- It notices a caller who has gone. Without that, callers who gave up on a stalled disk would keep all the connections.
- It reports a body that was cut short. fasthttp's stream just ends, and half a protobuf batch is a valid batch.
- It recovers from a handler's panic.
- It answers a request whose lines end in a bare newline. I missed this one: another model found it by comparing the two servers.
  A connection that begins so now goes to net/http.

fasthttp's three deadlines for each request showed in the profile (2.5% for one of them), so one deadline is now renewed once a second.

## Where it stops

The aim was 15,000 reserves a second, which allows 33 µs a call. A bare fasthttp server that answers `{}` took 16 µs with 64 connections
and 25 with 512 (*shared*). A saturated edge took about 50: its write 24%, its two reads 17%, fasthttp 15%, `protojson` 11%, the log 9% and
the node 8%. The cost rises with the number of connections in use, which I put down to cache misses. So a backlog, which makes clients open more, is slow to clear.

With no collections at all, p99 at 5,000 a second was 3.8 to 4.3, against 4.2 to 6.0 (*quiet*, leaving out runs with a withheld core). Two thirds of the 600 bytes of garbage
that remain are `protojson`'s. A second encoder for admits would save some, and would have to be kept in step with it, so it was not built.

**Turns** did cost latency, as suspected.

| Calls in a turn (*quiet*, three runs) | p99 at 7,000 | At 9,000 | Admitted in a flood of 24,000 | The other client then: p50; p99 |
| --- | --- | --- | --- | --- |
| 16 | 5.1-13 | 13-307 | 7,800-8,900 | 2.1-2.4; 9.2-13 |
| 64 | 6.1-6.2 | 6.5-8.2 | 11,500-12,200 | 5.1-5.3; 14-17 |

With 32 (*shared*), a flood's rate was about that with 64, and the other client's p50 was 3.0 to 4.2. That is kept.

## Shedding

The calls that wait for a turn are judged as if they were one connection's backlog, by the rule that gRPC has. It counts calls and not time, so a
pool of 256 connections is slowed and never refused, on any machine. The edge cannot tell whose calls they are: a modest JSON client is refused along with a flood.

A refusal still costs over half of a call, as nearly all of it is the kernel's. My first rule refused three calls in four. With 512 callers who retry
at once, it admitted 5,300 a second, where 240 callers, unrefused, had got 13,800 (*shared*). Refusing every other call admitted 11,700, in a spell in which
the 240 got 22,300. So the floor is a half. Shedding therefore keeps up with only about a quarter more than the edge can serve. Past that, calls wait in their senders.
In the final runs, with ten other cores busy, a flood of 16,000 a second had its admits in 90 to 130 at p50, and its refusals in 93 to 153: that is near the
most that the edge can answer. The other client's p99 was 14 to 18, where the second release gave it 9 to 13 on an idle guest.

**Too many connections.** With 5,000 callers, a flood took all 4,096 places and kept them, and a release on a new connection timed out. Above seven eighths of
the places, an HTTP/1 connection now closes after its response. The release then took 0.4 s, most of it, I infer, in the kernel's queue. The flood's own rate
fell by a fifth, and another client's p99 rose from 39 to 72 (*shared*, one run).
