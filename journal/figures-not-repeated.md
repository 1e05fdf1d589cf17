# Figures that were not repeated for 0.7.0

These passages left the manual because they measure or compare earlier builds. A figure in bold misses its aim. [The figures of 36f29d99](figures-at-36f29d99.md) have more.

## False rejects

0.7.0's six scenarios have [11% fewer false rejects](fewer-asks.md) than 36f29d99 on average, and about half the messages. That release's odds on first tries were better in `calls` (7.8) and `backbone` (4.7).

Up to three retries in a calm run are falsely rejected again, where none was before the float. With `--edges 150 --outage`, three seeds had 26, 31 and **365**, against 21, 26 and 117. A 20 s run of the last seed had 302, where f3e7481d had 645.
On 16 real edges, six seeds showed **no gain**: 209 false rejects, against f3e7481d's 206.

## Steward machines

*cadb773.* On virtual machines whose network is a tunnel, two cores send at most about 5,000 a second, with refills of 14 to 33 ms at p90. Four cores send about 6,700, with 18 to 23 ms.

The median edge has 19 connections beside 25 machines, and 29 beside 40, in a simulated fleet of 1,000.

*cadb773.* On steward machines, refills resume within 300 ms of the death of a leader's process. If its machine falls silent, the independent fault check's slowest refills take **468 to 833** ms, where the aim is 300.
Without steward machines it takes up to a second.

## One edge

*cadb773.* `go run ./benchmarks/edge -binary headroom top` finds the most reserves a second that keep p99 within 5 ms, among the `-rates` that it is given. These are three runs
on a quiet 32-core virtual machine, with 200,000 standing reservations and no TLS. A central broker on Valkey 9.1 ran before each. The [journal](edge-against-f8b4096.md) has the commands and every step.

| Way in | Headroom | Valkey |
| --- | --- | --- |
| Batch stream | 62,500, and once 100,000 after two lower rates missed | 10,000 to 12,500 |
| Unary gRPC | 20,000 | 5,000 to 7,500 |
| JSON over HTTP/1.1 | 5,000 | |

Expect lower top rates from 0.7.0's stream and gRPC. 36f29d99's stream [already had](what-the-fixes-cost-an-edge.md) a p99 of 3.7 to **7.3** ms at 62,500.

*cadb773.* `go run ./benchmarks/edge -binary headroom stalls` ran three times on such a machine, at 250 and at 6,000 unary Reserves a second, on an edge that has one core and is also a steward's member.
No answer should take over 25 ms. The [journal](figures-at-36f29d99.md) has each event's row.

| Event | p99, ms | Longest answer |
| --- | --- | --- |
| A million reservations expire or are moved by a cut; 700,000 groups; a JSON reader of `List` | 1.3 to 3.8 | 13 |
| 64 JSON watchers; 4,000 links with 8 classes | 1.4 to 4.3 | **36** |
| `token add`, with 1,000 edges of which 997 are down, and no steward machines | **8 to 110** | **130** |

A cut moves 90,000 reservations in 2 s, and a million in 5 s.
