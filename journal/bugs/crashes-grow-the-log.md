# A loop of crashes grew the log until the edge could not start

Found by a model tester on real processes: `crashes-grow-the-log` in the `overlap` cases. With the same 53,500 reservations and no callers, thirty kills took the
folder from 24 to 320 MiB, and every start then ran out of memory.

## Cause

A start that found a compaction unfinished began another. Only a finished one trims, so each short life added part of the book to the log, and to the backups' copies.

## Fix

A start that finds two unfinished compactions finishes the later one, and no other begins until it has (`edge/unfinished.go`). So does one that finds a single one and has no space for another.
Each life then takes the same compaction further, and the log holds the book three times at most, beside the changes.

No cursor is stored, since a replay puts the book in another order. The start replays the frames from the last base into a second image, which is just what a trim would leave.
Whatever the whole log has and that image lacks is restated: entries, tombstones, endings and events. So the format is unchanged, and an earlier release's log is taken up too.

A start in doubt needs a base of its own before it admits, and inheriting needs one as well. Such a start therefore does nothing else until the old compaction has ended.
To its peers that is a slower start. Holding back only the restorer would have let its fetches time out.

## What else was weighed

- **Always resuming.** It makes every restart in mid-compaction replay up to most of the log twice, and makes a lagging backup wait for its base. So the first crash is handled as before.
- **Replaying without holding the log.** The disk and the backups' copies would still grow, and a restore holds those.
- **Scanning as usual, and skipping what is stated.** Each life would skip the same entries at the same pace, and never get further.
- **One frame for the whole book.** A torn frame leaves nothing behind, but it is too large to ship.

## Cost

A start that resumes replays part of its log twice, and briefly holds a second book, which the memory budget allows for a restore anyway. If it is in doubt, it is ready later by the rest of the compaction, at about 30 MB a second.
A log that an earlier release has already grown past the machine's memory still needs more memory for one start.

## Tests

`TestALoopOfCrashesDoesNotLengthenTheLog`, in `internal/core/edge`, has kills, power losses and starts in doubt. Without the fix the log goes from 3.6 to 15 MB in each.
Its first version passed without the fix too: 100,000 kept events made the log so long that fifty crashes hardly showed.

Chaos seldom crashes twice within a compaction. So we also ran `TestPromisesHoldWithTinyLimits` for 1,200 seeds on a build that always resumes: 10,415 starts did so, and no seed failed.
