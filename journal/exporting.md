# Exporting events

Billing needed a cursor for each of 400 edges. One process now follows them all. It saves a cursor only when the target has all before it, so any older state file is safe.

## Choices

**It polls.** A watch gives a page each 20 ms for each edge, which is 20,000 pages of five events a second at the peak. While the target is down each watch also fills a window of megabytes.
Polling gives a tenth of the pages, holds two for each edge, and serves `--once` with the same code. It costs 0.2 s of delay at 400 edges. I did not build the watch.
No limit is shared among the reads, since dead edges would hold its places.

**The JSON is written by hand.** `protojson` took 14 µs for the data alone, which is 1.4 cores at the peak. The whole event by hand takes 1.1 (`BenchmarkEncode`). A test fills every field by reflection and compares the two, so a new field cannot be forgotten.

**A webhook gets single events** unless `--batch` is given, since the CloudEvents binding for HTTP forbids batches that the receiver has not asked for. An id with a control character is left out of `subject`, which may have none.

**NATS's own reconnecting is off.** It would send buffered events after others that were lost, and so out of order.

**A gap is no event.** It has no sequence to be known by, and a consumer that counts records should not have to know of it.

## Ways to lose events in silence

| Way | What stops it |
| --- | --- |
| A new edge takes a retired one's id, and numbers from 1. JetStream dropped all of its events, in a test. | Such an edge numbers from the time of its first start. |
| An edge on 36f29d99 gives every event sequence 0. A model tester found it. | That edge is held up until it is upgraded. |
| `--once` gets the topology from a node that is behind, and misses a new edge. | It asks each edge for its version, and needs the highest. |
| A kill tears a line, and the next run's first event joins it. | Pipes get whole lines, and a torn file gets a line feed first. |
| The state is synced and the output is not. | A file is synced before each save. |
| A webhook redirects to a login page, which answers 200. | No redirect is followed. |

An edge does not know its readers, so `retire` cannot wait for one. The exporter tells of the last sequence that it had.

## Speed

The load was 50,000 reservations a second, which is 100,000 events, for 5 s on 8 or 16 edges. All ran on one 32-core machine that was overloaded, with a load of 55 to 120, so the CPU says more than the rate.

| Target | Exporter's CPU, µs an event | A backlog, events a second | Kept up |
| --- | --- | --- | --- |
| Lines | 6.6, 7.7 | 943,000, 477,000 | Yes |
| A webhook, `--batch 1000` | 7.7, 7.4 | 683,000, 331,000 | Yes |
| JetStream, one stream in files | 18.4, 16.1, 18.7 | 102,000, 67,000, 65,000 | **No**: it ended 2.6, 4.6 and 3.5 s behind |
| A webhook, single events | 86 | 14,000 | No |

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/export && bin/export -binary bin/headroom
```

JetStream is the narrow one: each event is a message with its own acknowledgement, and one stream stores them in turn.
