# Diameter Rx

A gateway may die in mid-call, and keeps nothing. Yet three things in Rx assume a server that remembers: a termination carries only the Session-Id,
an update names only the media that change, and the server must speak first when a call loses its bandwidth.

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

So the components are the name of the reservation's group, which is the one text that `Modify` changes in the same step as the rate. A hash of the id keeps the group to one member.
It costs the edge a group for each reservation, and limits a session to about eight components. A direction with no media holds 1 kbps, because a released id stays dead for a minute.

## The lifetime

Renewing a short ttl from the gateway looks safer, and is not. Calls would end whenever all gateways were away for that long. And the gateway cannot learn that a call is over:
after a refused update Kamailio's session goes to the state `Discon`, from which it sends no termination. So there is one ttl, which the answer states as `Session-Timeout`, less 3 s.
Kamailio hangs up at that time by itself, with no gateway needed. The price is that a leak lasts as long as the longest call.

## Deciding to abort

An abort ends somebody's call, so only an edge's word causes one, or its silence past the expiry. A missing entry in a listing, a lower revision, a half-released session and the gateway's own timer
each lead to the same `Get`. That one rule replaced the reasoning about whether a listing is older than an admit, and makes a gateway's wrong clock harmless while its edges answer.

- An admit that timed out may be an update that the gateway took for a new call. Releasing it blindly would end a live call, so it is undone only if its expiry shows that it came from that attempt.
- A gateway that wakes from a freeze would apply an old request over what another has done since. End-to-End Identifiers have no order to go by, so it drops a connection that it has not looked at for 5 s.
- A stranded reservation is released only once the peer has answered. Until then it is the record that an abort is owed.

## The library

go-diameter encodes and decodes. Its server is not used: it allocates up to 16 MiB on a header's word, hangs up on a bad AVP with no answer, and serves a connection either one request at a time or in no order.
Changing random bytes of a request found one bug of ours, which echoed a damaged `Proxy-Info` and so damaged the answer.

Importing it parses its dictionaries at every start of the binary, and 4.6.0, the newest, has no way to avoid that. `headroom version` went from 12 to 67 ms of processor time, and an idle edge from 33 to 37 MiB,
of which 2.3 MiB is not the program's text. That was accepted. Framing the AVPs by hand would win it back.

## Speed

`go run ./benchmarks/rx -binary headroom calls` offers calls on one connection to four real edges, and holds the edges' events against the answers. A call is an AAR and an STR. No run had a wrong or failed answer.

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
