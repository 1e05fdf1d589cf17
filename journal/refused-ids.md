# Refused ids, for the planner

**The problem.** A planner asks which links to upgrade, and what was refused last Saturday. An edge kept only each owner's last eight rejections, and its counters had no link.

## Where they are kept

| Option | Why not, or why |
| --- | --- |
| As events in the edge's log. | A rejected Reserve writes nothing today. A storm would become syncs and copies, and push the events that bill out of the archive. |
| In a file of their own, unsynced. | It would outlast a restart, but shares the disk with the log's syncs, and needs a format, a size and repair. The export already is that file. |
| **In a ring in memory, which the export reads.** | Chosen. A restart loses what came since the last read, about 0.1 s of it, and the target is told. |

The export's place in the ring is one more field of an edge's place in the state file. So a NATS stream that forgets is sent rejections again by the same code as events, and an older file opens as it is.

## Once for each id

The ids are hashes in two maps. The older map is dropped whole after ten minutes or when the newer is full, and a retry moves its id to the newer. A fixed set-associative table was smaller, but evicts well below its size, and so repeats ids in an ordinary evening. The ring and both maps take 17 MiB when full.

An edge that holds too little of a link first says that quota is on its way, and only the retry hears that the link is full. The first rejection alone would so hide the very links that the planner looks for. A refusal whose reason passes is therefore held back for a second, and takes the next reason. Dropping it if the retry is admitted would need a look-up on every admit, so it stays, under its own reason.

## Counters

A series for each link, class and reason of each edge could be 400 × 30 × 8 × 8. Summing at the stewards would bound that by the links, but adds to every report, and moves with the leader. Instead a series exists only once it has counted, the reasons that blame no link share one, and an edge names at most 64.

Prometheus's `increase` misses a new series' first value. In the test, 1,000 of 1,200 refusals come before the first scrape. The dashboard adds that value back. Showing zero for a series' first minute would have done without that, but only if the scrapes are closer than a minute.

At first the queries read the edges' counters themselves, the first table twelve times over. With made-up series for 400 edges and 2,000 links, eleven hours at one scrape a minute took 25 s of CPU, and 110 million samples. A week at four scrapes a minute has 61 times as many.
Recording rules now keep each minute's increase, and only if it is above zero. A week takes 0.9 s. The price is 1.2 s a minute for the rules, and no history from before they were loaded.

Each query and rule is tested against a real Prometheus. The file's fields were compared with Grafana's published schema by eye. It has never been loaded into Grafana itself, since no build of it was at hand.

## Gaps that had no notice

A model tester held the export against the callers' record, and read the code for what such a run would not meet.

- If a pair's lead went away and came back while the export lagged, the same process answered with the same feed, and the other half's refusals vanished. A half now begins a new feed when it stops leading.
- An edge that still ran 0.8.0 was named on standard error, but the target was never told of that time.
- The opposite fault: a restart's notice reached back to the edge's last refusal, so an upgrade on Tuesday cast doubt on Saturday. It now reaches back to a minute or two before the last read.
- A storm always lost 0.4 to 3% of its ids, which looked like an export that was too slow. It was one refusal for quota on its way, which held the feed back for a second while 50,000 later ones went into 32,768 places. The holding now ends when half the ring is waiting, and none is lost.

## What it costs

By itself the feed takes 0.9 µs and 327 bytes of garbage for a new id, and 0.1 µs for a retry. In a profile of a storm, the older list of each owner's rejections took twice as much as the feed. That list now copies its strings in one piece, and reuses an evicted owner's room, which took it from 1.7 to 1.0 µs and from 339 to 105 bytes for a new owner.

These are the admits' p99 in ms beside 50,000 rejections a second, with [the manual's method](../docs/figures.md#a-storm-of-rejections). The first row has six runs, and the others three. The last has all other changes of those hours too.

| | The same 1,000 ids | All new | All new, and exported |
| --- | --- | --- | --- |
| Before the feed, at 029cd803 | 2.6 to 3.5 | 3.1 to 4.4 | |
| With the feed | 2.5 to 3.5 | 3.6 to 4.3 | 4.7 to 5.8 |
| And the cheaper list | 2.8 to 3.3 | 3.6 to 4.4 | 4.6 to 5.7 |

So the feed is within the noise, and the cheaper list's gain does not show from outside. Exporting such a storm seemed to slow answers by about 1 ms at p99. There were three guesses at the cause. Each row adds to the one before, and runs in which the machine waited for its processors are in brackets.

| The admits' p99 in ms, with all ids new | Not exported | Exported |
| --- | --- | --- |
| The benchmark counts the export's lines, and no longer keeps 160 MB of them. | 4.2 to 4.5 | 5.0 to 5.5 |
| Its callers also collect no garbage, as in the other benchmarks. | 3.6, 3.9 (4.2, 4.6) | 3.9, 4.1 (4.1, 7.8) |
| The edge also encodes a page in slices, with one message for all of its refusals. | 3.2 to 3.9 (5.0) | 3.9 to 4.3 (5.6) |

Half of the delay or more was the callers' own collector. The encoder, which was the first guess, gains nothing that shows from outside. It stays because a page is no longer encoded in one piece. **About 0.4 ms is left**, and from 0 to 1.1 ms in single runs, so the aim is still missed.
