# A full NATS account got events out of order

**Found by** a model, while it fixed [the same for a stream](full-stream-got-events-out-of-order.md).

**How it showed.** An account at its limit refused a large event, and took a smaller one behind it.

**Cause.** A page is sent before any answer is read, and the export cannot see that limit.

**Fix.** A header pads each message to the size of the one before it in its page. What has no room for one has none for the next.

**Cost.** The stream stores 8 bytes more for each event, and the difference to the largest before it in its page.

**What remains.** Room that is freed in the middle of that page still lets an event pass. The other ways:

| Way | Outcome |
| --- | --- |
| Wait for each answer | Built and undone. One edge's backlog went at 3,951 events a second on loopback, against 50,309 before and 69,980 with padding. After 3 s of load it was 13.6 s behind. A round trip of 1 ms would allow 1,000, and events that an export falls behind on are lost. |
| Chain by `Nats-Expected-Last-Msg-Id` | Not built. The header is stored, and on older servers it stops a stream that [sources or mirrors](https://github.com/nats-io/nats-server/pull/6961) this one. |

The figures are single runs of `bin/export -targets nats -edges 1 -rate 10000 -duration 3s`, on four shared cores with nats-server 2.9.10.

**Tests.** `TestAFullAccountTakesNoSmallEventAheadOfALargeOne`, and `TestKnownIssueAnEventCanPassOneThatAFullServerRefused` for what remains.

**A second reading.** The attempt was real, and what remains loses nothing. The test's reader now begins at the stream's first sequence, and is as strict, since it still wants every event in order. The known issue's test shows only that two events are under way at once, and not that one passes.
