# An edge judged its backups' copies by what it had sent them

Found by model testers: `half-copy-reads-caught-up` in the `reports` cases, and `crash-erases-former-copies` in the `backups` cases.

## How it showed

- Status called a backup caught up part way through its refill. When the edge and its other backup were lost, so were reservations.
- An edge that restarted while it filled new backups let the former ones erase the only whole copies.

## Cause and fix

Only the sending process knew that a copy had begun at an unfinished base, and it knew nothing of what was still on the line.
Now each frame of a copy stores whether the copy is whole, and receipts say so. A copy of format 1 does not say, and is not whole until the next trim.
So each edge restates its log once after the upgrade.

## Tests

In `rig/whole_copies_test.go`: `TestACopyIsNotCaughtUpPartWayThroughARefill` and `TestAPartialCopyOfFormat1DoesNotPassForWhole`.
In `rig/former_copies_test.go`: `TestARestartPartWayThroughARefillErasesNoFormerCopy`. Each loses admits on the commit before the fix, and the second also if format 1 is read as whole.

Wrong guess: the restart story first dropped every shipment with a trim, and passed without the fix. It fails once the refill is on a slow line and nothing is dropped.

By reading, chaos missed this bug and those that were fixed with it because its lines have no bandwidth limit, its reads never fail, and its logs fit the tail and one chunk, except in `TestPromisesHoldWithTinyLimits`.
That is still so. The stories make a slow line themselves (`narrow` in `rig/slow_copies_test.go`), which queues the backups' messages only.
