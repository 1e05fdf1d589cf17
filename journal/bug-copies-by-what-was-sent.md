# An edge judged its backups by what it had sent them, and let them hold it up

Found by model testers, in ../shared/bugs: disk, backups, reports, fences, operator and admission.

## How it showed, why, and the fix

| Cases | Cause | Fix |
| --- | --- | --- |
| `half-copy-reads-caught-up`, `crash-erases-former-copies` | Only the sending process knew that a copy had begun at an unfinished base | Each frame of a copy stores whether the copy is whole, and receipts say so. A copy of format 1 is not whole until the next trim. |
| `former-backups-erase-early` | An edge with an older plan answered for the old backups | An offer names its plan. `Discard` waits for that plan, and until the present backups have synced all that the former had. |
| `former-backups-not-awaited` | The start went on once its new, empty backups had answered | With no whole copy among them, it waits 1 s for offers |
| `replace-in-turn`, `rolling-disk-swap-loses-reservations` | A close sealed on word up to 5 s old | It asks again first, as does an edge that hears of a backup's start. A close that no backup confirms exits with 4. |
| `read-error-erases-copy` | Any failed read counted as damage | A read that fails erases nothing, and the edge asks again |
| `slow-link-restore`, `slow-line-never-restores` | Each repeat of a request queued the chunk again | A chunk is asked for once. The answer to a poll travels behind it, and so shows a loss. |
| `replacement-never-takes-over` | A loan began again whenever the copy grew | A loan keeps its end, and the rest is read after the check-in |
| `slow-backup-stops-compaction`, `slow-backup-stalls-fence-end`, `backup-disk-blocks-stop`, `large-book-stop` | The slowest backup paced all compaction and orders, and a close waited for it without limit | The tail grows for a slow backup, a full one says so, and a close seals after 4 s |
| `refilling-one-backup-delays-the-other` | New admits queued behind 1 MiB of restatement | Only a hurried compaction's own frames are paced, by the delay on the best line |
| `inherited-then-doubted` | A stream ran on through a provisional incarnation's frames | The tail is dropped where the incarnation changes |
| `failed-disk-runs-out-of-memory` | 64 MiB could wait for each copy | 24 MiB may wait for all together |

## Figures

At 10 Mbit/s, 250,000 reservations came back in 26 s with 29 MB on the line. Before, 835 MB brought none.
With one backup 700 ms late, `fence end` took 0.5 s in place of 16 s. During a refill the oldest lost admit was 39 ms old, against 359 to 884 ms.
Each figure is from one run.

## Options set aside, by reasoning

- Pacing by the fastest backup with a fixed tail: the slower one falls off it, and asks for a new base for ever.
- Backing off the repeats of a fetch: it still sends chunks twice, and has to guess the line's speed.

Wrong guess: receipts could be handled alike before and after the seal. A superseded run is sealed too, and chaos panicked there.

## Cost

A stop waits up to 1 s longer for a silent backup, and up to 4 s for a refill. Each edge restates its log once after the upgrade.
For a slow backup an edge may keep up to three times its book's worth of log in memory. An order's records may delay new admits on a slow line.

## Tests

These fixes have no test of the project's own yet. The cases show them, but for `former-backups-erase-early`, whose set-up no longer arises.
By reading, chaos missed them because its lines have no bandwidth limit, its reads never fail, and its logs fit the tail and one chunk, except in `TestPromisesHoldWithTinyLimits`.
