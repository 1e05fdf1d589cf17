# Edge and steward exchange no bare acknowledgements

## The problem

The budget is half a rebalancing message a request, and a sparse message costs about a hundred times a batched one. Running
totals make loss harmless to safety, but something must still repair it.

## Options, compared by counting

| Scheme | A refill | A return | Repair |
| --- | --- | --- | --- |
| Acknowledge everything | 3 messages | 2 | At once |
| Delayed acknowledgements, 1 s | 2, and up to 1 a second for each edge-steward pair | 1 | 1.5 s |
| **Answer only urgent messages; resend all on a gap** (chosen) | 2 | 1 | When it matters |

The second looks cheap until the pairs are counted: 400 edges with 10 to 40 stewards each could spend 4,000 to 16,000 messages a
second, of a budget of 25,000, on saying "got it".

The third rests on one observation: a lost quiet message matters only when somebody needs what it carried, and then that
somebody sends an urgent message. A lost return makes the steward recall; a lost top-up makes the edge ask. Either shows
the gap in the numbering. The renewal, at most 10 s away, sweeps up the rest. Returns from a link that is draining are urgent,
since nobody would recall them.

A seeded test drops half of all messages, repeats and reorders the rest, and requires one urgent message to bring both
sides up to date and the traffic then to stop.

## The leader runs ahead of its log

With one entry in flight, a refill waits on average half a commit before its own begins, and a return must commit before the
grant that it funds is decided. The leader instead applies operations to a copy of the ledger at once, keeps four entries
in flight, and holds each edge's messages until that edge's last operation commits. A message to an edge whose account did not change
leaves at once. Even a "you were reclaimed" must wait: the edge never lowers its epoch, so one that heard of an entry that
was then lost in an election could never check in again.
