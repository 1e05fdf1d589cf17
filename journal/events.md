# Events without a second sync

## The problem

A reservation expired in silence, and nobody could bill one. Events must be exact across restarts, and a plain Reserve may not get over 5% dearer.

## Where they live

| Option | Why not |
| --- | --- |
| A second log on disk, written lazily | It could keep hours. But it needs its own syncs, reads from disk for slow readers, and a rule that compaction waits for it. It would not follow a planned move. |
| Delay compaction until enough events have passed | A new backup needs a compaction at once, and the events would go with it. |
| **The record of the change is the event; a ring in memory; compaction restates the ring** (kept) | Retention is short: 100,000 events, which is about seven minutes at an average edge and ten seconds at the hottest. |

The ring is restated newest first and slowly, like tombstones, so most of it has turned over before its turn comes. It costs about 9 MB of memory and
up to 13 MB of log. Expiries had no records, and now have. Whatever changes reservations without events (a start in doubt, a merge, an ended fence) gives the
stream a new id, so that a reader gets `out_of_range` and never a silent gap.

## My first version cost a tenth

Every event was a self-contained record with its own time, since after a compaction's base the log may not hold the entry that a release ends. A reserve
and release went from 82 bytes of log to 132. In the core that was only 0.13 µs of about 5.5, and I expected it to vanish. It did not, because each byte is
also checksummed, written, and encrypted for two backups. One edge on one core of a quiet machine, three alternating runs, in thousands of reserves a second with p99 within 5 ms:

| Version | 15,000 live | 1.5 million live |
| --- | --- | --- |
| Before events | 0, 140, 180 | 160, 180, 160 |
| Self-contained records | 140, 0, 140 | 0, 0, 0 |
| Before events, a second session | 0, 170, 170 | 140, 170, 170 |
| Endings by key (kept) | 170, 170, 170 | 125, 170, 170 |

A 0 means that the first three rates, from 110 or 120, all missed. The ladder's steps were 20 and 15, so this resolves a tenth and not 5%.

The kept version has a bit for each entry that says whether the log holds it since the last base. If so, its end is logged by key, in 26 bytes. The time is noted
once a step, and the ring holds no pointers. A pair is back to 85 bytes. Those three changes went in together, so I do not know each one's part.

One thing is left. With 1.5 million live, the step at 140,000 a second had a p99 of 18 to 31 ms in every run, against 4 to 5 before, and the next steps were fine.
It comes while the collector still runs five times a second, before its pacer has caught up. I did not find more than that.

## Warming the cache stays

The same session ran the kept version without `Expect`. It reached 140, 140 and 155 with 15,000 live, and 155, 125 and 125 with 1.5 million, against medians of 170.
So warming gains a fifth to a third at the top rate. At 250 and 6,000 a second I did not time it: it does nothing unless requests arrive together.

## Finding one owner's reservations

A filter over the whole book would take about 90 pages at 1.5 million, and an index would cost every owned reservation a map entry. The book keeps a two-byte hash
of the owner for each slot, in an array of its own. One page searches 1.5 million in 0.47 ms, and reservations without an owner pay nothing.
