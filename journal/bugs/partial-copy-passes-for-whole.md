# A copy that was not whole passed for one that was

Found by model testers, in the `disk` cases: `partial-copy-inherited` and `whole-copy-skipped`.

## How it showed

- A new folder took over a copy that ended in a close record but began at an unfinished base. 19,995 of 20,000 reservations read `not_found`, nothing was fenced, and the link was booked to 180%.
- After a lost disk, the edge read the shorter of two copies with one end mark, and skipped the whole one. 84,820 of 100,000 reservations were gone.

## Cause

The replay already worked out whether a copy is whole, and only the merge looked. Inheriting went by the close record, which says that the *log* was complete.
The list of copies that had been read went by the end mark, which both backups nearly always share.

## Fix

The reader judges a copy by what it has replayed, whatever the sender meant to withhold.

- Only a whole copy is inherited. Any other is merged, and the start goes on to the next copy, which it may still inherit.
- A copy that is not whole, or not readable, is remembered with the node that it came from. Only a whole one enters the ancestry, and so stands for others.
- Inheriting throws away what was merged before. So a closed copy is not inherited if a copy that was read ends at a point which it lacks, unless that is of an earlier incarnation.
  Before, the start relied on hearing from that backup a second time.

## Tests and cost

`rig/partial_copies_test.go` hollows out one backup's copy on its disk, so it does not depend on how the shipper comes to leave one. Without the fix the first test fails with `unbacked-quota`, and the second loses all its admits.
A start may now fetch two copies where it fetched one.

Wrong guess: both tests first passed without the fix, because they changed a copy of the simulated disk. Run a new test against the old code.
