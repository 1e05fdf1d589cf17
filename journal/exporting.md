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

## A retiring edge

`retire` used to finish as soon as an edge's last reservation had ended, so the ends that billing needs could go with it.

| Option | Why not |
| --- | --- |
| Wait a few seconds, or poll a draining edge faster | An export or target that is down, or a run from cron, outlasts any such time. |
| Go by the cursors that readers ask with | The exporter reads ahead of its target, and most readers do not want everything. |
| Read on from the retired edge | Its operator has just been told to stop it. |
| Serve its events from its backups | It would cover a dead edge too, but a backup cannot read its copy, and would keep it for ever. |

None of those was built. Each export reports its *saved* cursor under a name, and the edge is not retired until that is its present one and nothing is live.
The edge keeps the names in a file, since it may restart while the export is away. An old cursor there only prolongs the wait, so the file is written once an hour for each name.
A name once lapsed after a week, so that a trial would not hold up every later retirement. It [no longer does](bugs/retire-forgot-exports.md). `--abandon-export NAME` gets past it.

The first version still [lost events in five ways](bugs/retire-did-not-wait-for-every-export.md).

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

### What limits JetStream

The library made a future with two channels for each event, and decoded each acknowledgement's JSON. The exporter now counts them itself.
These runs had 8 edges, 4 s of load and Debian's nats-server 2.9.10, at a machine load of 60 to 120. They are of the backlog.

| Exporter | Events a second | Its CPU, µs an event | The server's |
| --- | --- | --- | --- |
| With futures | 82,000, 31,000, 79,000 | 13.5, 16.0, 16.5 | 12.5, 16.5, 15.4 |
| Counting (kept) | 87,000, 39,000, 91,000, 76,000 | 8.2, 8.3, 8.3, 9.2 | 15.7, 16.1, 15.2, 17.2 |
| The same with `GOGC=400` | 109,000 | 8.6 | 16.8 |
| With one reply subject for a page | 97,000, 71,000 | 8.5, 8.4 | 14.3, 13.9 |
| Counting, to a stub that acknowledges and stores nothing | 354,000, 389,000 | 7.4, 7.5 | 1.6 |

So the exporter's cost has halved, to about that of writing lines, and the rate has not moved: **the server is the limit**. Beside 100,000 events a second the export still ended 1.1 to 5.5 s behind, and with the stub 0.0 and 0.5.
One reply subject spares the server a tenth, but then a refusal does not say which event it is for, so it was not kept. No later server was tried.
