# `fence end` overstated what the edge had restored

Found by model testers: `restored-log-reaches-too-far` and `keep-restored-on-partial-copy` in the `backups` cases, and `last-heard-follows-max-ttl` in the `fences` cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a lost disk and then a power loss, the log was said to reach 6 s past 30 admits that it lacked. | One time stood for all fences, and each doubt wrote over it. | The log keeps an extent for each earlier incarnation, which travels with copies. Each fence shows its own, and the edge as a whole shows its oldest fence's. |
| `--keep-restored` succeeded on 3,680 of 150,001 reservations, with the whole copy on a backup that was off for a moment. The link reached 150%. | Nothing remembered that more had been written, or that a backup was unread. | The extent also holds the furthest point that any node has named. If the log lacks that and a backup is unread, the order is refused and names the backup. |
| "Last heard" moved by three hours when `max_ttl` was raised. | It was the fence's deadline less the present plan's terms. | The ledger notes when each horizon was renewed, and a fence keeps that. |

An unread backup alone does not refuse the order, since that would make a power loss with one dead backup a dead end. `status` and `fence end` name it.

## Options for "last heard"

| Option | Why not |
| --- | --- |
| Show none once the plan has changed | Any `apply` would hide the one figure by which an operator judges a loss. |
| Keep the terms in the edge's log | The change of plan may be in the part that was lost. |
| Note the time whenever a renewal is applied | Built first. A replica that replayed old entries then differed from one that began at an old snapshot, which the ledger's own test caught. |
| **The same, only for entries of the new format 3** (chosen) | A fence from before the upgrade shows no time. |

## Tests

`rig/fence_words_test.go`: `TestALaterPowerLossDoesNotHideWhereTheRestoredLogEnds`, `TestALogThatIsKnownToLackRecordsIsNotKeptWhileABackupIsUnread` and `TestWhenAFencedEdgeWasLastHeardDoesNotFollowMaxTTL`. Each was seen to fail before.

The time is that of the last renewal, so it can be older than the end of the restored log. The two cannot show a loss of the last seconds, and no survivor knows of one.
