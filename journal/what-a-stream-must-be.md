# What a NATS stream must be

## The problem

The export of 0.8.0 took any stream and any NATS user, and guessed wherever it could not know. It sent whole pages before it read an answer, and padded each message so that a full server would refuse the next as well. It believed a user who could not read the stream if the server's id was unchanged. It compared the time of a state file with a stream's date. Each guess left a known issue, four in all.

A fifth fault was a regression. On a leaf node whose hub had a stream on the same subject, both streams answered each event. The export noted the hub's higher sequence, found its own stream short of that, and went back for ever. A model tester saw 870 events become 3,840 messages.

I read how nats-server 2.9.10 and 2.10.29 take a message before choosing anything.

## Keeping the order

**This choice is superseded** by [Sending events ahead](sending-ahead.md), since it could not keep up over a link of 10 ms.

The plan was to demand a bounded stream, so that no event could be refused in the middle of a page. **That guess was wrong.** `max_bytes` only reserves room against other reservations. The server compares what an account really uses with its limit at every message, so an unbounded neighbour can still have one event refused and the next taken.
A server that is no longer the leader also drops a message without any answer. No setting of a stream makes sending ahead safe.

| Option | One edge's backlog, events a second | Outcome |
| --- | --- | --- |
| Whole pages with padding, as in 0.8.0 | 89,000 | An event can pass another. |
| Whole pages, in which each message names the one before in `Nats-Expected-Last-Msg-Id` | 114,000 to 137,000, in a prototype that did nothing else. Without the header it made 79,000 to 110,000. | The server keeps the order. But the header is stored. A stream with two such sources had 5,113 of 10,000 messages after 10 s on 2.9.10, against all of them without the header, or on 2.10.29. The export cannot see that. By reading, a second stream on the subject would refuse events too. |
| One event of each edge at a time (chosen) | 5,400 to 6,100 | It needs nothing of the server, and the padding and both modes of sending are gone. |

The choice has a real price. These are single runs of `bin/export -targets nats -edges N -rate R -duration D`, with nats-server 2.9.10 on loopback. Everything shared four cores of a machine whose load was 20 to 110.

| Backlog | Before, events a second | After | The export's CPU before and after, µs an event |
| --- | --- | --- | --- |
| 2,000 events of one edge | 25,000 | 4,600 | 34, 162 |
| 60,000 of one edge | 89,000 | 5,400 | 10, 140 |
| 300,000 of 16 edges | 97,000 | 32,000 | 8, 32 |
| 300,000 of 64 edges | 122,000 | 51,000 | 7, 24 |
| 300,000 of 200 edges | 67,000 | 50,000 | 9, 20 |

An edge keeps over an hour of events at 1,400 admits a second, so a peak only delays the export. A fleet that makes more than this for hours needs a webhook with batches. If servers before 2.10.29 cease to matter, the header is the way back to the old speed.

Two changes were needed to get the fleet's figure at all. With 64 edges it was 34,000, since pages of 1,000 events let only 16 edges into the export's window at once. Portions of 64 events alone made it **worse**, at 15,000: every event waited for the lock of the check that each portion begins with. With a path past that lock it is 51,000.

## Whose answer is it?

The official client takes the first reply for the stream's, so the export still reads replies itself. It now counts only one with its stream's name and domain, both of which the stream's description has.

- A refusal names the stream but no domain. One that may be the hub's therefore counts only if the export's own stream has not stored the event within 200 ms.
- Two streams of one name on servers without domains answer alike. The export ends when two answers to one event differ. It does not end at any second answer, since a new leader may repeat its forerunner's.
- A direct read can be answered by a replica or a mirror that is behind, which would look like a loss. The export now reads only from the leader, and believes no replicated stream that has none.

## Seeing a loss

A user who may not read the stream is refused at once, and all the code for one is gone.

A stream that still shows the last event has proved itself, whoever else writes to it. So a shared stream with the retention `limits` is allowed, and two clusters can go on using one.
If the event is gone, only the sequence is left, and that proves something only if nobody else can raise it. So a stream that readers empty must have just the export's subject. No setting shows a second publisher on that very subject, so the export counts: a stream that has had more messages than it sent has one.
The first time it sends its latest events again, since a late event of an earlier connection looks the same. The second time it ends, where going back would be a loop. A stream on the very server that the export is connected to needs none of this, since a restart would have ended the connection.

A state file without a receipt goes on only if the stream ends with an event of its cluster. Otherwise everything is sent again, once. That replaces the comparison of times.

A stream with the retention `interest` and no consumer acknowledges every message and drops it. Nobody had reported that; it showed in the server's source. The export now waits for a consumer.

## Three servers under faults

Three edges made events while a stream with three replicas changed its leader and two of its servers were killed in turn. On 2.9.10 and 2.12.4 it got all of some 600,000 events, in order and once each, at about 3,000 a second.
On 2.10.29 the export went back once, at a change of servers, and the stream still lacked 17,656 of 596,112 events when the script stopped waiting. I took that for a backlog, but had not recorded whether the export was still moving. Four lighter runs on that version got every event, and so did a fifth that was made to go back twice.

## What is left

- An event that is on its way while the stream is deleted and made anew gets into the new one first. The window is one flight. Only the stored header above could close it.
- A publisher that breaks the rule can go unseen, if it fills exactly the lost places of a distant stream, readers empty that before the next check, and it never publishes otherwise.

## Tests

`verify/doors/export/demands_test.go` has real hubs and leaf nodes, and `internal/export/natsline_test.go` has each kind of foreign answer.

## What a model tester tried

- The run on 2.10.29 that lacked events did not come again. Runs there with up to 688,000 events, eight kills and two returns to an earlier place got every event, and so did one that still sent one event at a time. The first run's cause stays unproved.
- A full stream of the same name at a hub did not disturb a leaf that has a domain. If only the hub has one, the export ends, since a refusal names no domain and could be its own stream's. The manual now demands a domain on both.
- A stream that was made anew under a backlog got every event.
