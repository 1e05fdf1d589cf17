# Every way in, and crowds at the door

`beside-the-floor.md` timed a few busy connections. This entry adds renewals, ports without TLS, and the traffic that an edge handled badly: thousands of connections with one call each, and storms of new ones.
**The crowds were the worst gap, and now delay a steady caller far less. Unary gRPC is an eighth cheaper. The aims for processor time are all still missed.**

## Method

`benchmarks/doors.sh` prints every way in beside the floor, and then the gateway and the gate. `benchmarks/edge crowds` sends 250 unary Reserves a second, with their Releases, to an edge with one core, TLS and two backups.
Beside that runs a crowd. *Homes* keep a connection each, and make 1,000 calls a second between them. In a *storm*, 512 callers each connect, make one call and hang up, as fast as they can. In *waves*, 100 connect, and begin their handshakes together a moment later.

*Quiet* is a 32-core AMD EPYC guest that ran only the benchmark, with four such clusters at once on one disk. *Busy* is a Xeon with a load of 25 to 60, where only processor time that was measured at once on one core can be trusted.

## Crowds

| Beside | The steady caller's p99 in ms, quiet: before | With paced accepts and 8,192 places |
| --- | --- | --- |
| 7,500 homes, HTTP/1.1 | 18, 13, 8.6 | 10, 8.1, 8.6 |
| 7,500 homes, gRPC | 42, 29, 18 | 11, 4.6, 5.7 |
| A storm, HTTP/1.1 | 18, 15, 12 | 8.4, 6.3, 7.5 |
| A storm, gRPC | 20, 15, 14 | 13, 6.2, 6.9 |

With 3,500 homes it was 2.0 to 2.3 from the start. There were three causes.

**Handshakes came before answers.** A new connection takes the core about 0.5 ms, of which a third is the key exchange. Four were let in after each look at the network, and an answer needs several looks, since its sync sleeps and wakes.

**Homes evicted each other.** The edge kept 4,096 connections, so half of 7,500 homes' calls began with a handshake. It also closed HTTP/1 connections once seven eighths of its places were taken.

**Collections were long.** With 7,500 connections one takes 170 to 200 ms, and there was one every four seconds. I had guessed that the collector's worker only kept the sync's thread off the core.
By the runtime's source, it runs until it has had 30% of the time since the collection began. So its bursts grow, to about 10 ms at the end, and nothing is heard during one. I did not trace a burst.

| Change | Gain by itself (busy) | Cost |
| --- | --- | --- |
| One new connection after each look, and more only if looks are rare | In a storm, p50 7.1 to 3.6 ms and p99 14 to 9.4 | The storm is let in 15% to 25% slower. |
| New connections make way for answers, as readers do | p50 3.6 to 1.5, and p99 9.4 to 5.6 | None seen when busy. Both rows together cost 30% when quiet: 950 connections a second, for 1,350. |
| Those turns go to the handshake itself, and an accept waits behind any that are in line | In waves, p99 76 to 12 and 20 | A storm is let in about a tenth slower again. |
| 8,192 places with 4 GiB | Homes: p99 13 to 6.5 over HTTP/1.1, and 28 to 3.4 over gRPC. The core is 40% busy, for 70%. | 50 to 80 MiB more, for the homes that now stay |
| Only 256 places are kept free | Homes over HTTP/1.1: p99 11.5 to 6.2 | |
| A collection waits for six times the stacks that it must scan | Homes: p99 12 to 2.4 over HTTP/1.1, but 3.5 to 4.8 over gRPC, in one noisy run each | 40 MiB, and only with thousands of connections |
| An HTTP/2 connection is watched by a timer | One goroutine of three. Not timed alone. | |

I first paced only the accepts, which the storm alone could not show to be wrong: there a client's first message is always waiting. One line of turns for both accepts and handshakes gave the waves 6.5 to 14 ms, but slowed a storm by another 30%.

One last run, of 6a4cacaa under a load of 130, says little about the steady caller: its p99 was 23 ms beside nothing, and 11 to 42 beside the crowds. But it shows what the pacing costs.
The homes connect at 1,000 a second, which was more than the edge then let in, and over HTTP/1.1 their own p99 was 5.4 s.

The places grow only with memory beyond 2 GiB, so the share of it that connections can take is as before.

## Homes that give up

A model tester added the *comeback*: 7,500 homes connect within a second, as after a restart. Each hangs up and tries again whenever it has waited two seconds.
**Over half of them never got in, on 0.8.0 too.** The kernel queues 4,096 connections, which is four seconds of handshakes. So after the first two seconds, the edge spent its whole core on clients that had gone.
The storm could not show that, since its callers wait for ever. Now a handshake first looks whether its client has hung up, which costs two reads.

| Build, one run each (busy) | Homes left out after 20 to 25 s | The p99 of the time until one was in |
| --- | --- | --- |
| 0.8.0 | 5,243 | |
| Before the changes above | 4,747 | |
| With them | 4,297 | |
| Skipping those that have gone | 0 and 0 | 9.1 and 9.1 s |
| The same, beside 6,000 Reserves a second | 0, for 4,593 | 17 s |
| The same, if homes wait only 0.7 s | **6,381**, for 6,796 | |
| That, with a kernel's queue of 256 | 0 | 9.6 s |

The steady caller's p99 was 10 and 20 ms meanwhile, and 18 on 0.8.0. At 6,000 a second it was 144 ms, for 32, in a run that shared its cores with a compiler.

**Homes that retry within a second still keep each other out.** The queue is served in order, so each handshake goes to a client that is about to give up.
A short queue cures it, since a dropped SYN costs nothing. It is not the default, because every burst of over 256 connections would then wait a second for the kernel's next try, and I did not measure that side.
Serving the newest first would take the queue into the edge, where it evicts the connections in use.

**The 8,192 places had doubled a health check's wait.** A connection could be closed only after as long as the places take to turn over, which had become two seconds.
Beside a flood of silent connections, the longest health check took 1.0 s before, 1.85 with that, and 0.88 now that the time is a second at most. Such a flood takes 300 to 370 MiB, for 130 to 165.
Beside a flood that begins handshakes and then stalls, a health check still waits its turn in the kernel's queue: 2.7 s, and 6.3 before (one check each).

With 256 MiB and 3,500 homes, the edge peaks at 125 to 128 MiB, as it did before.

## Single calls

| Change | Gain by itself (busy) |
| --- | --- |
| Calls that arrive together on a connection share a turn of the node | Saturated unary gRPC: 12%. JSON over HTTP/2: none, with a generator that could not saturate it. |
| A stream checks its token only under a new plan, and makes less garbage for a batch | 3% to 4% at 250 a second |
| The gateway relays a small answer without a map of headers | 9% and 10% of its time for a unary call |
| A date in UTC is read without protojson | 3 µs of a JSON renewal that names its expiry, or of a dated Reserve |

`beside-the-floor.md` declined the first, because the connection must hand its calls over before each of its waits. What made it safe enough is that all reading now goes through one function, which does so. That leaves two other waits, and the end.
The connection reads 1 KiB ahead, which is about a dozen calls and within a tenant's turn. Calls with different tenants' tokens never share one.

## Every way in, at 6a4cacaa

This is processor time over the floor's, in three runs (busy), with 0.8.0 on the same core at the same time. The quiet machine was not free for it, nor for the crowds on the final code.
The generator had three cores, too few to saturate JSON, so its syncs were shared among fewer calls than they could be.

| | Saturated | With renewals | 0.8.0, saturated | At 250 a second | 0.8.0 there | Saturated, without TLS or tokens |
| --- | --- | --- | --- | --- | --- | --- |
| Stream | 6.8, 6.8, 6.7 | 6.2, 6.7, 6.6 | 6.1, 6.2, 6.3 | 3.0, 3.0, 3.1 | 3.2, 3.2, 3.1 | 6.4 |
| Unary gRPC | 4.6, 4.4, 4.4 | 4.6, 4.8, 4.5 | 5.0, 4.9, 4.9 | 3.4, 3.2, 3.1 | 3.2, 3.0, 3.1 | 4.7 |
| JSON, HTTP/2 | 2.8, 3.0, 2.7 | 2.9, 2.9, 2.7 | 2.7, 2.9, 2.7 | 3.0, 3.3, 2.9 | 3.0, 3.2, 3.1 | 4.1 |
| JSON, HTTP/1.1 | 2.2, 2.9, 2.8 | 3.0, 3.1, 2.7 | 2.0, 2.9, 2.6 | 3.4, 3.4, 3.4 | 3.7, 3.5, 3.3 | 2.8 |

**The stream was 6% to 12% dearer than 0.8.0's.** The first changes above account for none of that (1.03, 1.01, 0.99). [Below](#why-the-stream-grew-dearer) is what does.
[grpc-go-again.md](grpc-go-again.md) has the latencies at 6,000 a second. JSON over HTTP/1.1 then has 93% of the core and a p99 of 10 to 15 ms. The longest answer was 36 ms.

A gateway with one thread took 104, 83, 125 and 187 µs a call at 250 a second, for unary gRPC, the stream, JSON and the gate. At 6,000 it took 25, 15, 70 and 133 (busy, one run).
It shared four cores with its edges and callers, and carried only 3,600 in JSON and 2,000 through the gate. Over HTTP/1.1 it parses each request's headers twice, which is a tenth of its time.

## Why the stream grew dearer

The first guess was the journal or `Ensure`. But e2184572, which has neither, already took 5% and 6% more than 0.8.0, and c102367c took 7%. These causes are from profiles of the builds side by side on one core (busy).

| Cause | Share of the core | What was done |
| --- | --- | --- |
| A closure for atomic batches moved three arguments of every Release to the heap. `Ensure` had the same for a later sequence. | About 2.5% | Fixed. A test now demands that the plain calls make no garbage. |
| Each decision compared two ranks of plans in full, twice | 0.6% | Fixed |
| The journal keeps a copy of what it owes the logs, and writes it again at a checkpoint | About 2.5%, of which growing that copy is half | Left: see [what it buys](one-journal.md). |
| A reservation's key is worked out from its id | Under 1% | Left, for the memory that it saves |

The two fixes gained 1.3% to 3.7% together, in three runs. **The regression is not gone.** Just after them the stream took 3% to 6% more than 0.8.0's, in six runs.
At 68556dec it takes **5% to 9%** more, in six runs, which is 6.8 to 7.3 times the floor against 6.4 to 6.9. The table explains about 3% of that, and the rest is spread too thinly for these profiles to place.

Reading the edge's mode in place, and not by a copy, gained 0.4% and was undone. The profile had blamed it for 1.7%, but nearly half of its own samples are at its first instructions, which probably wait for earlier stores.

**A profile-guided build gains more than all of those.** [`experiments/guided`](../experiments/guided/build.sh) makes one.

| Saturated, guided over plain | |
| --- | --- |
| Stream | 0.92, 0.95, 0.92. Near 68556dec it was 0.94 three times, which is level with 0.8.0 (1.00, 1.00, 1.01). |
| Unary gRPC | 0.95 |
| JSON over HTTP/2 | 0.96 |

At 250 a second it gained nothing (0.99 to 1.10). The profile came from the same benchmark, so other traffic may gain less.
It is not the default, because it compiles every library anew, in three minutes of processor time for each way of building. The tests build the program in several ways, and a release for four platforms.
To turn it on, keep the profile as `cmd/headroom/default.pgo`, and see that the checks still end in time.

## What gained too little

| Tried | Gain | Why it was undone |
| --- | --- | --- |
| Keeping the HPACK encoding of a response's usual headers, and finding a token without garbage | 2% together, unary | It needed rules for when the table changes. |
| The program's code in huge pages | 1% to 4% | It took 7 MiB, and a remapping of the running program. |
| The heap in huge pages too | 1% to 7% in all | It took 22 MiB. I had expected far more at 250 a second, where all code runs cold. |
| fasthttp's `ReduceMemoryUsage` | Not run | By its source, it keeps the read buffer whenever bodies are streamed. |

## Overload and hot ids

Goodput does not collapse. Offered 200,000 Reserves a second, the edge admitted 56,500 by unary gRPC and 18,400 in JSON, and shed none. Another caller's p99 was then 22 and 16 ms, of which its generator was 8 and 5 late (busy, one run each).
Renewals of four hot ids cost no more than spread ones. Beside another tenant's 1,000 slow senders and readers, the p99 was 4.4 ms, and 6.7 before (busy). Hot groups were not timed again.

## A central broker

`VALKEY=valkey-server benchmarks/doors.sh` now runs the broker on the same core at the same time, without TLS. These are three runs with Valkey 9.1 (busy), as its processor time over the edge's. The aim is 6.

| | Reserves and Releases | With six renewals between |
| --- | --- | --- |
| In batches | 4.1, 4.0, 4.1 | 2.2, 2.2, 2.2 |
| Singly | 2.2, 2.2, 2.2 | 1.5, 1.5, 1.5 |

A renewal costs Valkey two commands, and the edge as much as any other call. The 3.2 that was found singly at 36f29d99 came from another harness, so I do not know how much of the fall is the edge's.

## What stands in the way

These are shares of saturated profiles (busy).

| | Stream | Unary gRPC |
| --- | --- | --- |
| The API: sockets, TLS, frames, decoding and encoding | About 22% | About 40% |
| Deciding, recording and events | About 55% | About 25% |
| Syncs, backups and the scheduler | The rest | The rest |

- **The stream would miss its aim with an API that cost nothing.** It needs a cheaper decision.
  The aim leaves 8.5 µs of 13. Deciding takes 5, the kernel 2, and answering and shipping after a sync 1.5. The profile is flat: copying bytes is 4.6%, and no other function is over 2.5%.
- **A unary call's profile is flat.** Its largest parts are reading the headers, 3%, the guard, 4%, and garbage, 6%. Remembering a connection's last headers could save 8% at most, and nothing for a caller who sends deadlines.
- **At 250 a second the API is a fifth of the edge's time,** and half of that is sockets and TLS, which the floor has too. Its goroutines hand over on one thread, and wake no other.
- **An idle connection takes about 45 KiB.** Over HTTP/1.1, 20 of those are fasthttp's buffers. Freeing them means taking idle connections away from it, and giving them back at the next byte. I did not build that.
- **In a storm an answer still waits for the handshakes in progress,** which Go cannot interrupt on one core.
