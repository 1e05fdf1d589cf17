# Diameter Rx

A gateway may die in mid-call, and keeps nothing. Yet three things in Rx assume a server that remembers: a termination carries only the Session-Id,
an update names only the media that change, and the server must speak first when a call loses its bandwidth.

This is the first design. [A later one](rx-acts-on-the-edges-record.md) replaced how it decides to abort, and gave the gateway a file.

All figures are from one 32-core virtual machine with a load average of 40 to 100, so the times are upper bounds. The gateway had four cores.

## Finding the edge from a Session-Id

| Option | Verdict |
| --- | --- |
| Put the edge in a `Class` AVP, which a client must echo | Free, but Kamailio 5.6.3's code builds its terminations without it. A second way would be needed anyway. |
| Keep a pointer on the edge that the Session-Id hashes to | A second sync for each call, and a dead edge would fail other edges' calls. Not built. |
| Ask every edge at each miss | After a takeover every termination misses: 5,000 a second on 10,000 edges is 50 million reads a second. It also cannot abort a call that nobody asks about. |
| **List every edge, and follow its events** | Chosen. Aborts need the events in any case, so the table costs only its memory. |

`go run ./benchmarks/rx -binary headroom -edges N takeover` starts a real gateway before stand-in edges, each on its own connection, without TLS.

| Edges, sessions | Until all are listed | Memory | Idle, of one core | Calls to edges for 20,000 terminations |
| --- | --- | --- | --- | --- |
| 400, 100,000 | 0.8 to 1.0 s | 220 MiB | 1.4% | 20,000 |
| 400, 1,000,000 | 7.9 s | 775 MiB | 1.3% | 20,000 |
| 10,000, 100,000 | 3.5 to 3.7 s | 780 MiB | 7 to 11% | 20,000 |

Following is cheap even where calls share a tenant with everything else. 200,000 foreign events cost a gateway 0.38 s, so 50,000 reserves a second with their releases would take a fifth of a core.
A gateway with a tenant of its own spent 0.01 s. So the edges got no filter by id.

The table lags, so a miss proves nothing, and a search must settle it. Two were built.

| Search | Sessions sought each second, at 10,000 edges | 100 unknown sessions, in two rounds |
| --- | --- | --- |
| A batch of up to 100 `Get`s to each edge | 100 | 6.5 s of processor time |
| One page of each edge's unread events | Any number | 6.1 s |

I had expected the million `Get`s to be the cost. It is the 20,000 calls, at 0.3 ms each in a process with that many connections. The second search stays because its cost does not grow with the misses,
and because it asks nothing of an edge that is still being listed, which is when misses are commonest. It is paced to 5,000 calls a second. At 400 edges the same search takes 0.1 s.
"Gone" needs a complete listing and a caught-up page from every edge. Anything less is 5012, and the release stays owed.

## Remembering the media

With only the total, a gateway that takes over cannot tell "video is now 2,000" from "video is added". The sum of old and new is safe, but doubles a call whose peer repeats everything, as Kamailio does.
The greater of the two reserves too little. A reservation for each component would make a termination depend on a table that lags.

So the components are the name of the reservation's group, which is the one text that `Modify` changes in the same step as the rate.
It costs the edge a group for each reservation, and limits a session to 128 bytes of them. A direction with no media holds 1 kbps, because a released id stays dead for a minute.
The plainer way is a field for notes on every reservation. That was not built: it would enter the packed log, the table, the events and regaining, all for one caller. `group.go` alone knows the text, so it can move.

The members of a group share their bandwidth, so each name must be unique.

| The name begins with | Verdict |
| --- | --- |
| XXH3 of the id | Built first. An accident is out of reach, but a peer chooses its Session-Ids, and Oracle's border controller documents putting the subscriber's own address of record in them. One core found two with the same hash in 59 s, and both got 6 Mbps of a link of 10. |
| SHA-256 of the id | Enough of it to withstand such a search would take the room of a component. |
| **64 random bits** | Chosen. Nothing need derive the name, since every change reads it first. Among 100,000 like calls on one edge, two clash with a chance of 3 in 10 billion. |

## The lifetime

Renewing a short ttl from the gateway looks safer, and is not. Calls would end whenever all gateways were away for that long. And the gateway cannot learn that a call is over:
after a refused update Kamailio's session goes to the state `Discon`, from which it sends no termination. So there is one ttl, which the answer states as `Session-Timeout`, less 3 s.
Kamailio hangs up at that time by itself, with no gateway needed. The price is that a leak lasts as long as the longest call.

## Deciding to abort

An abort ends somebody's call, so only an edge's word causes one, its silence past the expiry, or the stewards' word that its quota is gone. A missing entry in a listing, a lower revision, a half-released session and the gateway's own timer
each lead to the same `Get`. That one rule replaced the reasoning about whether a listing is older than an admit, and makes a gateway's wrong clock harmless while its edges answer.

- An admit that timed out may be an update that the gateway took for a new call. Releasing it blindly would end a live call, so it is undone only if its expiry shows that it came from that attempt.
- A gateway that wakes from a freeze would apply an old request over what another has done since. End-to-End Identifiers have no order to go by, so it drops a connection that it has not looked at for 5 s.
- A stranded reservation is released only once the peer has answered. Until then it is the record that an abort is owed.
- A dead edge cannot say that `fence end` has given its bandwidth away, so its calls ran on uncovered for up to 2 h. Aborting after some silence would end calls that their quota still covers.
  Reading "no quota" from the status would abort them whenever a steward had no leader. So the status now says `forfeited`, from the ledger's own list, and a gateway asks only while an edge that has calls is away.
- On a real lost disk, the lost admit and the lost change were aborted as the fake edges had predicted. A lost release left its reservation standing. An ended session is now kept while its edge is away, and released again if it is listed.

## The library

go-diameter's server was never used: it allocates up to 16 MiB on a header's word, hangs up on a bad AVP with no answer, and serves a connection either one request at a time or in no order.
Its codec was, at first. But importing that parses nine dictionaries in an `init`, for every command and every edge.

| Option | Verdict |
| --- | --- |
| Defer go-diameter's parsing | 4.6.0, the newest, has no build tag or switch for it. |
| `fkgi/diameter`, or the fork `gomaja/go-diameter` | Neither could be fetched, so neither was run. The first's source also allocates on a header's word, and keeps the local host in a global. |
| A second binary for Rx | `go install` would no longer give the whole product. |
| **Frame it here** | Chosen. It is 320 lines, and reads AVPs where they lie. The codes still come from go-diameter's package of constants, which has no `init`. |

| | Before Rx | go-diameter | Own |
| --- | --- | --- | --- |
| `headroom version`: processor time, median of 60 | 12.8 ms | 75.9 ms | 13.6 ms |
| Its peak memory | 21.9 MiB | 28.9 MiB | 24.1 MiB |
| All `init`s, by `GODEBUG=inittrace=1` | 6.6 ms | 52.6 ms | 7.0 ms |
| Reading an AAR and answering it (`go run ./experiments/diameter`) | | 8.8 to 10.5 µs, 73 allocations | 2.1 to 2.6 µs, 7 |
| A whole call, in three runs of 8 s at a load average of 67 to 123 | | 297, 313, 321 µs | 293, 353, 277 µs |

So the gain is in the start, and is lost in the noise of a whole call. What is left of the start is `encoding/gob` and the NATS client, at 0.2 ms each. A test now fails any package that allocates 1 MiB in its `init`.

go-diameter remains the peer of every test, so it decodes every answer, and tshark decodes most kinds of message too. The encoder is fuzzed against the library's, and the readers against their own invariants; 160,000 and 250,000 inputs found nothing.
Changing random bytes of a request found one bug, which echoed a damaged `Proxy-Info` and so damaged the answer.

## Against the texts

The first version was written from memory. It was then read against parts of RFC 6733 and RFC 3539, the clauses of TS 29.214 on media and forking, go-diameter's grammars, and the sources of Kamailio and Open5GS. Each row has a test that failed.

| Text | What was wrong |
| --- | --- |
| 29.214, 5.3.16 and 5.3.18 | **It reserved too little.** Only a component's sum was kept, though a flow that an update leaves out stands. Raising one of two flows held 205 kbps of 255, and a new rate for three flows held 120 of 365. A new `RS-Bandwidth` dropped the `RR-Bandwidth`. Keeping the flows cut the components that surely fit from eight to five. |
| 29.214, A.3 | The media of a phone that had not answered stayed reserved. The end of a fork is as a vendor's manual describes it, since the annex's last clause was not at hand. |
| 6733, 8.18 | With no `Session-Server-Failover`, a peer that follows the text ends a call whose gateway has died. Kamailio does not, which hid it. |
| 6733, 6.1.9 | A proxy agent offers Rx and not the relay application, so all that it passed on was refused. A relay that offers itself by `Acct-Application-Id` was turned away. |
| 6733, 7.1 | An unknown mandatory AVP was ignored, and so was the second of two rates. 5014 had no `Failed-AVP`. 3010 is only for a greeting. A length under 20 got no answer, and a damaged greeting left its connection open. |
| 6733, 3 | An abort that had had an error for an answer went again with the T flag and the same identifier, which invites the same answer. |
| 3539, 3.4.1 | A silent connection was closed after 60 s, where the least is 90. |

Three departures stay. A request for another `Destination-Host` is served, since that is how one gateway stands in for another. The watchdog has no jitter, since each connection's timer starts from its own last message.
A damaged AVP of a kind that is never read comes back with no payload, whatever its type's least length.

## Speed

`go run ./benchmarks/rx -binary headroom calls` offers calls on one connection to four real edges, and holds the edges' events against the answers. A call is an AAR and an STR. No run had a wrong or failed answer. These used go-diameter's codec.

| Calls a second | Load average | AAR p50, p99 | Gateway's time for a call | Edges' |
| --- | --- | --- | --- | --- |
| 5,000 | 42 | 6.7, 287 ms | 318 µs | 323 µs |
| 5,000, profiled | 54 | 5.7, 33 ms | 340 µs | 371 µs |
| 5,000 | 99 | 27, 302 ms | 252 µs | 250 µs |
| 10,000 | 99 | 2,002, 3,391 ms: it fell behind | 226 µs | 166 µs |

So the aim takes about 1.6 cores. gRPC's unary calls are half of that, with the growth of new goroutines' stacks, and decoding Diameter is 6%. A stream to each edge and a pool of workers were left untried, since the aim is met.

## Kamailio's races

Running all tests at once on one busy core failed 6 of 180, through two races in Kamailio. After the changes below, 216 of 216 passed.

| Race | Change |
| --- | --- |
| Two of its processes each store their own number for a peer's socket. If the wrong one is last, it misses the hang-up, and only its watchdog notices. | The example's `Tc` is 6 s, and not 30. |
| It sends the callee no BYE if the caller's reply to its BYE is handled first. | The tests' caller does not reply. |

Neither came back in 388 more runs, but one upgrade was refused while a starved steward elected a leader. The test had not kept the reason. Pausing the steward's other members gave two:

| Reason | Change |
| --- | --- |
| `CUT_OFF`, after 1 s of the 4 that a request has. Kamailio then hangs up the call, and leaks its rate. | The gateway repeats that rejection too, for 2 s. So a refusal by an edge that is really cut off takes that long. |
| `LINK_FULL`, just after the election, for 99.6% of a link that two other edges share. 61% was admitted. | The tests took less of the link until [that was fixed](bugs/election-called-a-link-with-room-full.md). |

220 of 220 runs on one busy core passed with the first change.
