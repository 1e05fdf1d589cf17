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

So on 2.12.4 this is **not rare**: about one change of leader in eight did it. I did not find out why 0.8.0 does it less often. The chained header would close it, and is the next thing to try once mirrors older than 2.12 need not be served.
