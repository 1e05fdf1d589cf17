# Knowing that a data folder is a copy

## The problem

Witnesses catch an old disk only if they heard past it. A copy should be caught always, and so should a copy that runs
beside its original. But the folder that `init` makes has to be copied to its machine.

## Options

These were reasoned through, not measured. `TestDataKnowsItsPast` has the cases for the one chosen.

| Recorded identity | Flaw |
| --- | --- |
| Device and inode | The device number can change at a reboot, which would fence a healthy edge. |
| Inode alone | Deleting and restoring can hand back the same inode. |
| Inode and birth time of a file written once | `cp` over the existing files keeps both. |
| The same, of a file replaced at every start | Misses only a copy from the same run written in place, and a snapshot of the whole file system. Those are left to witnesses. |

A folder that has never started has no identity, only a mark that says so.

## When to replace it

Only after the node's first synced frame, or a crash would forget that the folder was a copy. My first version did that
in the background. A crash just after could then show the node the same past twice, with answers given in between. Now
the node hears of that first sync only once the stamp is saved. An ordinary restart tries once and carries on, so a
full disk does not stop it.

## A wrong guess

I first gave an edge added by `apply` no mark, as it founds nothing. But an empty, unmarked disk has to count as a lost
one, so such an edge would doubt every unknown id. It now has the mark. A folder for a replaced machine does not.
