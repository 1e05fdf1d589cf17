# Readers must not stall admits

**The problem.** One JSON reader of `List` raised the p99 of admits from 1 ms to 22, and 64 JSON watchers raised it to 40. At 6,000 requests a second those watchers took the whole core,
and answers came after 15 s. A page of 1,000 takes `protojson` 6 to 10 ms, which Go does not interrupt, and every watcher read and encoded its own copy of each event.

All figures are the p99 of unary admits in ms, on one core of an otherwise idle 32-vCPU guest, as the range of three alternating runs. A bare sync's p99 was 1 to 3 ms.

| Beside | Reserves a second | Before | Slices and shared pages | Also rationed, with large pages for watchers |
| --- | --- | --- | --- | --- |
| A JSON `List` of 1,000, in a loop | 250 | 21-23 | 3.3-6.1 | 3.0-4.0 |
| | 6,000 | | 3.5-4.1 | 3.4-5.2 |
| A JSON `ListEvents` of 1,000 | 250 | 17-29 | 3.2-6.1 | 2.3-3.9 |
| | 6,000 | | 4.5-5.4 | 4.6-5.1 |
| A gRPC `List` of 1,000 | 250 | 5.9-7.0 | 4.7-6.2 | 4.0-5.8 |
| | 6,000 | | 4.3-5.6 | 4.5-5.2 |
| 64 JSON watchers | 1,000 | 32-48 | 1.5-3.2 | |
| | 6,000 | 12,800-17,100 | 4.5-6.5, but they fall behind | 6.9-8.0, and they keep up |

## What was built

**Slices.** Everything that grows with a reader calls one `pause`, which lets a single goroutine go on after each look at the network, and on one core waits for the admits under way.
JSON is encoded 16 items at a time and spliced into the frame of the message. A hand-written encoder would be several times faster, but would have to be kept in step with the `.proto`,
and a faster reader only asks more often. It was not built. Status and metrics pause too. Prometheus's own sorting cannot, and nor does a JSON `Batch`, which is admits itself.

**Shared pages.** A goroutine that reads events and fans them out was the obvious design, but needs a second path for watchers that are behind. Caching pages by cursor alone fails, since two watchers that
are at different cursors both read to the newest event at different times, and never meet. So a watcher's own page is cut short where any known page begins or ends. It then has the others' cursor, with one path for all.

**A ration.** Slices alone left 5 to 6 ms, and as much for gRPC, whose pages take only 1 ms. I had expected scheduling. It was the collector: a reader in a loop makes about 400 MB of garbage a second,
and in one run of 4 s there were 76 collections of about 4 ms. Making pages cheaper would not help, as the loop would turn faster. While an edge has callers, listed items are therefore rationed to a quarter
of the core or so. That left 29 collections, and halved the memory that a JSON reader costs (170 to 90 MiB). The price is that a busy edge lists a million in 5 s, not 1.5, or in JSON in 30 s, not 8.

**Large pages for watchers.** Each page waits for a sync. At 100 events a page, the watchers above got only 37% of the events as they came, which flattered the middle column, and a gRPC watcher
lost the events of a cut of 700,000. At 1,000 it keeps up with both.

## Where it stops

64 JSON watchers at 6,000 reserves a second are sent 210 MB a second from a core that admits alone keep two thirds busy. The p99 is then 7 to 8 ms, and the worst answer 22 to 27. Collections, at 9 to 13 ms each,
are the likeliest cause. Sharing the first page as well, which each new watcher used to encode, took the worst answer from 26 to 16 ms in one run on a shared machine.
