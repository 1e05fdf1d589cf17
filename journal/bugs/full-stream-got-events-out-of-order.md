# A full stream got events out of order

**Found by** a model tester.

**How it showed.** A stream with `max_bytes` and `discard: new` refused a large event, and took a smaller one behind it.

**Cause.** A whole page was sent before any answer was read.

**Fix.** A stream whose settings let it refuse one event, or that has refused one on this connection, gets an edge's next event only after the answer. Chaining events by `Nats-Expected-Last-Msg-Id` was considered and not built, since any other publisher would break the chain.
The first refusal for a server's or account's limit was [dealt with later](a-full-account-got-events-out-of-order.md).

**Cost.** One round trip for each event of an edge, with such a stream. Edges still go side by side. The rate was not measured.

**Tests.** `TestAFullStreamTakesNoSmallEventAheadOfALargeOne`.
