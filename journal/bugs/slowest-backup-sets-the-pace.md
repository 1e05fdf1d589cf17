# A slow or failed backup held up an edge's compaction, orders and stop

Found by model testers, in their own cases: admission/`slow-backup-stops-compaction`, fences/`slow-backup-stalls-fence-end`, disk/`backup-disk-blocks-stop` and disk/`large-book-stop`.

## How it showed

With one backup 700 ms late, a log grew for as long as renewals came, and `fence end` took 16 s. Beside a backup with a failed disk, or during a long refill, a clean stop ended in a fence.

## Cause and fix

The slowest backup paced all compaction and orders, and a close waited for it without limit.
Now the tail grows for a slow backup, a full one says so, and a close seals after 4 s. The same `fence end` took 0.5 s, in one run.

Set aside, by reasoning: pacing by the fastest backup with a fixed tail. The slower one falls off it, and asks for a new base for ever.

## Cost

For a slow backup an edge may keep up to three times its book's worth of log in memory. An order's records may delay new admits on a slow line.

## Tests

All are in `rig/lagging_backups_test.go`.

| Test | On the commit before the fix |
| --- | --- |
| `TestASlowBackupDoesNotStopCompaction` | The log of 1,000 reservations reaches 44.7 MB in 15 s, against 2.9 MB |
| `TestASlowBackupDoesNotHoldUpTheEndOfAFence` | The fence stands after 1 s |
| `TestABackupWithAFailedDiskDoesNotHoldUpAStop` | The edge has not stopped after 5 s |
| `TestARefillOnASlowLineDoesNotHoldUpAStop` | The same |
