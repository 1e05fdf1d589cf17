# Sharing an edge's API among tenants

**The problem.** The API's limits were the edge's, and its turns were each connection's. So a caller got as many turns as it had connections, and could take all 256 streams,
all eight places for pages or all the memory for unfinished requests. Beside 1,000 callers of one tenant, another's reserves took 22 ms at the median. Beside 300 streams, it could open none.

## The result

`go run ./benchmarks/edge -binary HEADROOM -window 4s tenants`, and with `-no-tenants` for the release before. The edge has one core of a 32-vCPU guest that others kept at a load of 14 to 74.
A quiet tenant makes 500 reserves a second. Ten times a second it also makes a *round* on a new connection: a page, a watcher, a stream and a long batch. Figures are the range of three alternating runs, in ms.

| Flood | p50 before | p50 after | p99 before | p99 after | Failed rounds of 40, before |
| --- | --- | --- | --- | --- | --- |
| None | 0.9-1.1 | 1.0-1.2 | 1.8-6.9 | 2.9-212 | 0 |
| 4,000 calls on 4 connections | 4.9-5.6 | 2.1-2.2 | 15-48 | 7.3-10 | 0, but up to 12 reserves |
| 1,000 gRPC connections | 11-22 | 1.6-1.9 | 58-66 | 5.8-8.3 | 0 |
| 5,000 HTTP/1.1 connections | 5.8-6.0 | 1.6-2.3 | 23 | 9.2-15 | 0 |
| Batches of 1,000 | 6.6-9.8 | 1.7-2.4 | 86-178 | 6.4-11 | 0 |
| The same in JSON | 21-29 | 1.9-2.2 | 56-79 | 6.2-9.1 | 0 |
| Atomic batches of 128 | | 1.2-2.1 | | 7.3-10 | |
| 300 streams | 3.3-3.6 | 1.9-2.2 | 11-21 | 7.9-9.1 | 40 |
| 8,000 calls with a wait | 5.9-6.4 | 2.0-2.3 | 18-136 | 9.5-31 | 0 |
| 300 watchers | 1.9-2.1 | 1.8-2.0 | 12-38 | 14-20 | 31-33 |
| 500 readers of pages | 1.1-1.5 | 1.0-1.4 | 6.4-23 | 5.2-7.9 | 21 |
| 1,000 slow senders and readers | 1.0-1.7 | 1.1-1.7 | 6.3-58 | 5.6-8.3 | 25-26 |

Afterwards no call of the quiet tenant failed. The edge's memory peaked at 389 MiB, and before at 480. A bare sync's p99 was mostly 1 to 6 ms, so the tails are the machine's as much as the edge's.
Three more runs at a load of 53 to 110 had p99s of 7 to 620 ms, and 7 to 67 with no flood at all. **A p99 of 5 ms beside a flood was not shown.**

The flood pays for this: it gets 30% fewer single calls through, a quarter to a third of the batched ones, and a fifth of those on too many connections.

## Room

| Rule | Outcome |
| --- | --- |
| An even split | Not built. With 256 tenants each would have one stream, the operator's own included. |
| A fixed floor for each, and the rest to whoever comes first | Not built. A flood then pushes every other tenant down to that same floor. |
| **Take more only while holding less than twice what is free** | Kept. It is the core's rule too, and does not depend on how many tenants are idle. |

Several floods in turn would leave a third, a ninth and so on, so each party may always have its even part of a quarter. A pool can pass its limit by that much.
With no tenants listed, a party may take the whole pool, and the turns below are off.

## Time

Each step is one run of each side, on the same busy machine.

1. **Stints.** The old queues became each party's own. A party may also begin work for only 0.2 ms between two looks at the network. It counts time, so it needs no price for a handshake, a ping or gzip.
   Reads, writes and handlers all pass that gate, and a JSON batch is decoded and encoded in pieces. Beside 1,000 connections p50 fell from 29 to 2.2, and beside JSON batches from 28 to 2.5.
   In a test that counts, 5 of the flood's calls go before one of the quiet tenant's, where 301 did.
2. **Streams had no gate after their read,** since I had taken the read to be where work begins. One sync woke them all, and p99 was 159, far worse than before. With a gate, and pieces of 64 operations, it was 19.
3. **A free stint** for a party that has had none since the last look took p50 from 2.1 to 1.6 beside 1,000 connections, and from 3.2 to 2.6 beside streams.
4. **A ration for long batches.** Stints did next to nothing for those: p50 went from 8.7 to 5.0, and p99 not at all. I infer that their cost comes later, in long frames, expiries, copies and collections.
   Holding them to 50,000 operations a second gave 2.1 and 7.7. The sender rests *after* a batch, so what waits stays in its socket. A wait before it would hold decoded batches, and end in refusals that cost as much as admits.
5. **An atomic batch cannot be cut into pieces.** One of 1,000 took about 13 ms, and p50 beside them was 148: a stint in each round was less than the quiet tenant needed. A limit of 128 gave 6.3, and the ration 2.1.
   The default tenant keeps 1,000, since it is the operator's.

Having a busy party stand aside while a quiet one's call is under way, as readers do, was not built. A tenant with 1,500 calls a second always has one under way, and would hold the busiest tenant to a fifth of the core.

## Connections

A connection is nobody's until it shows a token, so a new one must always be let in. The party with the most makes way. My first version was far worse than the release: p99 was 213, and 27 rounds failed.

| Cause | Change | p50; p99 | A round |
| --- | --- | --- | --- |
| It closed the oldest, which had nearly been served, and closed ones stayed in the queues. | Close the newest, and take it out of the queues. | 10; 23 | 1,480 |
| Looking at all 4,096 for each newcomer took 40% of the core. | Look at 64. | 4.0; 17 | 1,360 |
| Accepting ran ahead of reading, until strangers had half of the places. | Hear the strangers before closing another. | 1.7-1.9; 17-36 | 410 |

The last row also has the free stint, which by itself gave 2.3; 14 and 1,290. A round took about 1,000 ms in the release.

## Where it stops

- A new connection still queues behind a flood of new ones. With TLS that would cost more, and it was not measured.
- A connection counts against the last token that it showed. HTTP/2 is read in order, so tenants that a proxy puts on one connection wait for each other.
- Watchers that read old events over and over are sliced but not rationed, since one that follows a fibre cut must keep up. Their garbage is the likeliest cause of that row's p99.
- One gRPC message is decoded in one piece. One with more messages in it than a valid one can have is refused first, but 256 KiB of link names is not.

## What a tenant sees

The status and the metrics hold no ids, owners or groups, but they show everybody's use of each link, and one call can set the whole fleet to work. So a listed tenant is refused them, by a list of what it *may* call.
On loopback a wrong token used to count as none. A revoked tenant would then have become the default tenant, so an unknown token is now refused there, if the plan has tenants or may be old.

Recent rejections are kept by the API and not by the core, since they need no disk, and the API's own refusals belong among them. One ring would hold a few seconds of a full link. So they are kept by owner, and the tenant with the most gives way.
