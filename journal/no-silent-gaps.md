# No silent gaps

## The problem

[Volumes](events-on-disk.md) lost events in four ways. Backups fell behind a flood, and one missing volume hid all older ones, with no error for a reader that had no cursor.
Callers outran a slow disk. Disks that were changed in turn outran the copying. And volumes [cost much of a quarter](what-the-rebuild-costs.md#a-saturated-core) of a saturated core.
Tenants added a fifth: one's flood would push out another's records.

## Is the second trip the cause?

A backup already gets every frame, so I first looked for a design without volumes. These were worked out from the formats, and not built.

| Design | Why not |
| --- | --- |
| Keep the trimmed log as the archive | It has every renewal and restatement. 100,000 sessions that renew each 10 s write about 6 GB an hour and no billing record. An end is only a key there, so a reader must replay a whole book. No tenant can give way alone. |
| Backups make their own volumes | Each end would have to be spelt out in the log, which sends half of the saved bytes anyway. The making, which is half of the cost, would be done three times. Fetching is still needed for new disks. |
| Volumes ride in the log's stream | They take the same bytes, and new admits queue behind them. |

None of the losses came from the second trip as such. Each came from something that nothing waited for.

## What was wrong, and the fixes

Each test named here failed on the code before.

**The edge made one volume for each sync of its log,** since a finished draft waited for the log's latest frame. A frame can hold many volumes' worth. Drafts now take only events that are synced, and wait for nothing.
Memory, and so the log, keeps an event until a synced volume has it, up to three times the usual limit. Once half of the usual limit waits, the log's next frame waits too, and so the callers do.
Refusing calls was the other way, but a Release must work. A disk that saves no volume for 1 s holds nothing up. `TestCallersCannotOutrunASlowDisk`.

**Backups fetched 64 KiB in each round trip.** Pieces now double while they come within 25 ms of the quickest, up to a whole volume. New volumes are fetched in order, so a backup that lags lacks only the newest, which its copy of the log still has.
Any word from a peer ends a back-off, and a node that starts sends its catalogue. `TestBackupsKeepUpWithAFlood` has about 300,000 events a second over a round trip of 16 ms. `TestBackupsFetchAtOnceFromAnEdgeThatHasRestarted`.

**A reader began after the newest gap.** It now begins at the oldest event. With `past_gaps` it is told each gap's sequences and goes on; without, the error names them and the next cursor.
I put gaps in the page and not in an error's details, since a lost tail is no error, and a stream should not end at one.

**Volumes went after two hours although there was room.** That rule is gone. What is left has no fix: an expiry is an event and cannot be refused, so no disk holds all that a dead reader leaves unread.

### A stop

A stop asks its peers what they have synced, and serves for up to 6 s while one is fetching. If events would still go with its folder, it says "keep this folder", as it does for a log.
A backup says so while its edge is still restoring. `TestEveryRecordOutlastsNewDisksInTurn`, `TestAStopKeepsTheFolderThatAloneHasOlderEvents`.

## The cost

From feature version 6 a volume is packed: each event gives only how it differs from the last, and an end points to its admit's text if that is near.
Four builds ran `benchmarks/edge cost` at once on one core, four times, with a load of 50 to 100 on 32 cores. The last three differ in one line.

| µs for a Reserve and its Release | Runs | Volumes' part |
| --- | --- | --- |
| Release 36f29d99 | 9.04, 8.53, 8.13, 8.28 | |
| No event goes into a volume | 10.16, 9.60, 9.35, 9.39 | |
| Plain volumes | 11.73, 10.78, 10.70, 10.56 | 1.57, 1.18, 1.35, 1.17 |
| Packed (kept) | 11.14, 10.51, 10.28, 10.36 | 0.98, 0.91, 0.93, 0.97 |

I had expected packing to save two thirds, and it saves a quarter. This benchmark releases 25,600 admits later, so no end finds its text. Of what is left, a profile gives 0.5 µs to making, 0.3 to sending and 0.13 to saving.
**The edge is still 23 to 26% above the release.** Over half of that is not volumes. Tenants came at the same time, and three runs beside the tree from before both were 3% worse.

## A lagging reader

A page of 1,000 events was built and encoded in one piece. It now goes in slices of 100 that reuse their messages: 0.33 ms and 15 allocations, from 0.8 ms and 3,291 (`BenchmarkAPageOfEvents`).
**The 5 ms is not shown.** On the busy machine `stalls` gave these p99s, where a bare sync's was 3.2 to 5.8 ms:

| | Before all this | Before the slices | With them |
| --- | --- | --- | --- |
| `backlog` | | 8.0 | 7.2 |
| `backlog-restored` | 7.8 | 22.8, 8.5 | 27.3, at a load of 94 |

Every run read all 9.8 million events. Larger pieces bring volumes back faster, which may well hurt the second row. I could not tell that from the noise.

## One tenant's flood

| Way | Why not |
| --- | --- |
| Volumes for each tenant | A reader of all merges as many as there are tenants, and each round rewrites a file for every one, just to prove that it has no gap. |
| Thin a volume when it is to go | Backups would have to read events, or fetch everything again. |
| An equal share of the rate | With many small tenants, the large one is always a flood. |

A tenant floods if its events alone would fill the room in two hours. The edge then makes two volumes: the usual one, and one without the flooders. The first kind gives way ahead of older volumes, down to a quarter of the room.
No reader merges anything, backups go by labels, and nothing is extra until somebody floods. Tenants that flood together share one fate. `TestOneTenantsFloodPushesOutNoOtherTenantsEvents`.

## Chaos

Seeds with little memory now have a reader go over all of an edge's events again and again, and damage volumes before the last pass. That may tell of no gap that some disk could fill.
The checker judges a thinned page from cursor to cursor.

A sweep then found a wrong answer. Two machines went on from one closed log. The first put its expiries into a volume and was superseded, and that volume later passed for the second's.
Making no volumes before home's check-in would lose a mass expiry, for which the check-in may wait. A stream for every start would use up the 256 that a log names.
So only a run that has an event before its check-in begins a stream, with no leap in the sequences.

## Upgrading

Three real edges took 150,000 events under each of five programs in turn: version 5, the new one, version 5 again, the new one with `finish-upgrade`, and that once more. After each, a reader got every event from the first.
