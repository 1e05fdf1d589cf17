# Sending events ahead to a NATS stream

## The problem

A stream can refuse or miss one message and take the next. To keep each edge's order, the export [was changed](what-a-stream-must-be.md#keeping-the-order) to send one event for each round trip.
That had been measured only on loopback. A model tester put a delaying proxy in front of nats-server 2.9.10, and gave one edge a backlog of 60,000 events.
The table has events a second over the first three seconds. They are single runs, on four cores of a machine whose load was about 50.

| Way of sending | Loopback | 1 ms more | 10 ms | 50 ms |
| --- | --- | --- | --- | --- |
| 0.8.0 | 105,000 | 69,000 | 31,000 | 3,300 |
| 0.8.0, to a stream with `discard: new` | 5,100 | 370 | 89 | 3 |
| Always one at a time | 4,100 | 340 | 75 | 4 |
| Flights that start small in each page | 82,000 | 40,000 | 15,000 | 680 |
| Flights whose size the connection remembers (chosen) | 71,000 to 94,000 | 52,000 to 60,000 | 21,000 to 22,000 | 2,700 |
| The same, to a stream with `discard: new` and room | 83,000 to 104,000 | 53,000 to 58,000 | 21,000 to 22,000 | 2,700 |

An edge normally makes 250 to 500 events a second. So one at a time falls behind for good at 10 ms, and loses events once the edge no longer keeps them.
At 50 ms it is far below the expected 20, because the stream is inspected again every 150 ms.

## What the server can do atomically

I read nats-server 2.9.10, 2.10.29, 2.12.4 and 2.15.4. Nothing there keeps the order of messages that are sent ahead without harm elsewhere.

| Option | Why not |
| --- | --- |
| Each message names the one before in `Nats-Expected-Last-Msg-Id` | The header is stored, and a mirror checks it again. A mirror that began in the middle of such a chain had **0 of 500** messages after 10 s on 2.9.10 and on 2.10.29, and all of them without the header. Only 2.12.4 strips it. The export can see neither a mirror nor its version. By reading, a replicated 2.10.29 also notes the id of each message that the chain refuses, and then calls it a repeat for two minutes. |
| `Nats-Expected-Last-Sequence`, or the one for a subject | They are stored and checked in the same way. Any repeat or second publisher also breaks the count. |
| The atomic batches of 2.12 | Older servers lack them, and a stream must allow them. |
| Delete what has passed, and send it again | A reader may have had it already, and the stream would drop it as a repeat. |
| Never have two events of one reservation on their way | It would keep the order that billing needs most. But sessions that are shorter than a round trip would bring back the slow pace. It was not built. |

## The choice

The export sends ahead only when it must, and only into room that it knows of.

1. A page of up to 200 events goes one at a time for its first 100 ms. An export that keeps up with a nearby server thus keeps the order through anything.
2. A flight is no larger than the room that the stream's own limits left at the last inspection. Beyond that, events go one at a time. So a stream with `discard: new` refuses nothing in the middle of a flight.
3. Each message is padded to the size of the one before, as in 0.8.0. A full account that stays full then takes none out of turn.
4. A stream's description does not show the limit of its account or its server. Once one of those has refused an event, the stream's size counts as its limit for five minutes.
5. All flights together are no larger than what the connection's last pace would carry in two seconds. A new connection begins with one event of each edge.
6. The export logs an error if an event of a flight was stored after one that was refused. If a flight was cut short, the answers to its repeats show the same: a repeat then has a lower sequence than the event before it.

Here 30,000 events went over 10 ms into a work queue, whose reader took some 1,500 a second. Each run had 40 s.

| The limit | Export | Delivered | Out of order | Errors logged |
| --- | --- | --- | --- | --- |
| The stream's, 2,000 messages | 0.8.0 | 10,600 | 0 | 0 |
| | Chosen | All, in 20 s | 0 | 0 |
| The account's, 1 MB | 0.8.0 | 11,900 | 1,070 | 0 |
| | With one at a time for 10 s after a refusal, in place of rule 4 | 14,500 | 3,541 | 6 |
| | Chosen | 26,900 | 1,291 | 2 |

Rule 5 was first a limit for each flight. Eight edges behind a proxy of 500 kbit/s then timed out again and again, and the stream got 1,191 events in a minute, nearly all in the first half. With one limit for all it got 4,202 at an even pace.

My guess that a pause after a refusal would do **was wrong**: the backlog filled the account again after each pause.

With `bin/export -targets nats -duration 3s` at a load of 50 to 90, two runs gave a backlog of 16 edges 116,000 and 136,000 events a second, one of 64 edges 84,000 and 108,000, and one of 200 edges 61,000 and 72,000. One at a time it was 32,000, 51,000 and 50,000.

## What is left

Events of a flight can pass one another when an account or a server first fills while something frees room in it. That is the last row above.
They can also do so when a replicated stream changes its leader within a flight. That goes unlogged if the export is killed then, or if the stream has forgotten the events' ids before they are sent again, which takes two minutes by default.

Streams with three replicas had their leader changed 8 or 16 times a run, by steps down and by kills, as work queues and as plain streams. No run lost an event.

| Server and load | Runs | Runs with events out of order |
| --- | --- | --- |
| 2.9.10, 2.10.29 and 2.12.4 on loopback, and 2.10.29 at 10 ms with no backlog | 6 | 0 |
| 2.12.4 at 10 ms, with a backlog of 360,000 and 16 changes | 7 | 7, with 79 to 2,100 of some 440,000 events |
| The same with the export of 0.8.0 | 8 | 4, with 443 to 1,415 events, and none logged. One of those also fell to 50 events a second, and had not caught up at the timeout. |

The first version looked only at a flight's own answers. It logged four errors where events had been stored without an answer, and none for the 1,708, whose connection it had ended first. Reading the repeats' answers logged an error in each of the six later runs.

So on 2.12.4 this is **not rare**: about one change of leader in eight did it. I did not find out why 0.8.0 did it less often, which the next section looks into. The chained header would close it, and is the next thing to try once mirrors older than 2.12 need not be served.

## Why a change of leader reorders

A second model tester drove the target directly with an endless backlog, through a proxy that added 10 ms and recorded every answer. Most runs had the target's timeout cut to 1.5 s. The machine's load was 60 to 80.

Each reordering that was traced on 2.12.4 looked the same: `no responders` for the first 600 or so events of a flight, and acknowledgements for the rest. For some milliseconds nobody takes the subject, and that gap ends while the server is still reading the flight.
The export hears of it a round trip later, when the whole flight has left. So the chance is about the share of time for which the server is reading flights, and **0.8.0 has it too**. No sender can close it without the server's help, except by sending one at a time.

One thing was worse than in 0.8.0. A line that had ended stayed open until the next attempt, and went on sending what it had. That shows when the gap is longer than a round trip and several edges' flights wait behind one another.
A line now closes its socket as it ends, with a linger of zero, so that the kernel too drops what is unsent. The table counts reordered flights. The last two rows have a lone 2.9.10, and the proxy made the gaps.

| Server and edges | Changes or gaps | 0.8.0 | Before | Now |
| --- | --- | --- | --- | --- |
| 2.12.4 with three replicas, one edge | 200 | 14 in 656,000 events | 7 in 463,000 | 1 in 453,000 |
| The same, three edges | 150 | 18 in 896,000 | 19 in 564,000 | 17 in 486,000 |
| Gaps of 3 ms, one edge | 400 | 137 | 105 | Not run |
| Gaps of 30 ms, three edges | 300 | 71 | 96 | 53 |

Two more runs of the last row gave 37 and 21 of 200 for 0.8.0, and 76 and 59 before the change. With the change, one gave 35; its proxy had a large buffer, which a reset does not empty.
On 2.12.4 itself I could **not reproduce** that 0.8.0 does better for each change of leader, and 7 of 7 against 4 of 8 arises by chance once in twenty. The release moved more events between changes, so with three edges it reorders less for each event.
Every run that ended had each event exactly once, also one on 2.12.4 with kills of the leader. The export logged an error for each reordered flight, and in one run two more.

## A shaped link

A token bucket lets the first event through at once, so rule 5 took a link of 250 kbit/s for a fast one. The next flight timed out, and the next connection did the same. With a burst of half a second, the export got **4 events** further in 45 s, and 0.8.0 none.
A line may now have only four times as many events on their way as it has ever carried. The stream then got 1,970 events in those 45 s, with no timeout.
That costs a new connection a few round trips. Its first five seconds carried 65,000 events in place of 68,000 at 10 ms, and 9,000 in place of 10,000 at 50 ms.

## A stall on nats-server 2.9

With three replicas on 2.9.10, a link of 20 Mbit/s and a change of leader each second, the stream fell silent after some 20 to 30 changes. It answered no event, and logged `high message lag`.
By its source, a server that leads again keeps its old count of proposals, unless the stream's sequence has passed that count. Repeats count as proposals, so after many of them it has not. The replicas then skip one message for each that was proposed under the leaders in between. 2.12.4 clears the count, and never stalled.

0.8.0 sent whole pages at each attempt, and so got through that in a few attempts. It also reordered 14 flights in 40 changes. A new connection now sends one event of each edge and waits 10 s, which by itself **was worse than in 0.8.0**: one stall lasted 40 s and ended only after two more changes of leader, and two others outlasted their runs.

### Prods

The export has to use up the skipped messages with something that can do no harm if it is not skipped.

| Option | Why, or why not |
| --- | --- |
| Whole pages, as in 0.8.0 | The stream skips the start of a page and stores the rest, which reorders it. They also flood a thin link. |
| Quick repeats of the one unanswered event | This was the first guess, and was not built. A stream with a short duplicate window could store them. 2.10.29 answers a repeat of an event that is under way with the sequence zero, and 2.12.4 with a refusal. `compare` would take either for a second stream. |
| Copies of the event that expect an impossible last sequence (chosen) | 2.9.10 proposes such a prod before it checks the header, so it counts. No stream stores it, so no mirror sees the header. It has no id and no serial number, so its answer touches neither the stream's repeats nor `compare`. |

A flight that has waited for a second asks the server for a `PONG`. If the stream then says nothing for 250 ms, the line sends one prod, and goes on in rounds that double up to 256.
Each round waits for a `PONG`, and one that took over a second is halved. So a dead link gets no more, and an attempt has some 7,000 at most, however many edges there are.
Any answer of the stream ends the prods, since each needless one adds to what the next leader may skip. The event itself is sent again after the timeout, as before. A prod's refusal does not show that the event was skipped: 2.12.4 refuses at once, while the event may still be under way.

These are single runs with three replicas, 20 Mbit/s and 10 ms, at a load of about 50. The leader stepped down after each 1,000 events, for some 200 s.

| Server and export | Edges | What happened |
| --- | --- | --- |
| 2.9.10, without prods | 1, and 3 | Both runs stalled, and were ended after 70 s without an event. |
| 2.9.10, with prods | 1, and 3 | Each had 17 stalls. All ended within 11.5 s, after 1,279 to 5,119 prods. The streams had exactly the 32,000 and 59,000 events. One flight was reordered, and logged. |
| 2.9.10, with 0.8.0 | 3 | It was held up 14 times, for 11 to 22 s. Eight flights were reordered, and the stream had 47,000 messages for 46,000 events. |
| 2.12.4 with prods, and with kills of the leader | 3 | It had exactly the 49,000 events. Five flights were reordered, and logged. |

That last run also had 18 waits of 10 s in which no prod was sent. The 2.9.10 runs had one or two each, with and without prods. I guess that a question about the stream got no answer, but did not trace it.
With one edge, 2.12.4 reordered a flight at 7 of 10 changes, with no prod sent. On so slow a link the server is nearly always reading a flight.

To make a stream slow and not deaf, both followers were paused for 3 s, ten times. 2.9.10, 2.10.29 and 2.12.4 got 1,206, 1,270 and 30 prods. No delivery failed, and each stream had every event once and in order.
Eight edges on a link of 250 kbit/s sent no prod, and stored 1,964 events in 45 s, against 1,965 before.

A second model tester drove the target for 20 edges, through a fourth server, at a stream on 2.9.10. Afterwards each replica was made the leader in turn, and read whole. These are single runs of 70 s, on a busy machine.

| Faults | Events | Prods | Longest stall |
| --- | --- | --- | --- |
| Both followers are paused for 3 s, and then any server is killed, with prods in its log | 19,253 | 1,917 | 21 s |
| Every event is sent three times, and the leader steps down every 2 s | 15,148 | 15,923 | 41 s |
| A stream with one replica is paused for 4 s, again and again | 23,271 | 0 | 10 s |

Every replica had each event once and in order, and no prod. So the prods did no harm there, but a stall can take several attempts while leaders keep changing.

A plain subscriber to the subject sees prods as repeats of an event. One case is left: a second stream of the same name refuses the first prod, and a refusal names no domain, so that ends the prods too.
