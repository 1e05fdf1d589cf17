# Renaming, removing and forgetting links

**Problem.** A plan matched a file's links by name. Renaming one therefore removed it and added an empty one, and 192% was booked on one fibre. A file cut
short drained 24 of 32 edges and exited with 0. Removed links stayed in the plan for ever, and after three batches of 45,000 it no longer decoded.

## `was`

Books hang on a link's number, so a rename only has to keep the number. The hard part is that `apply` must be safe to repeat, and files keep their `was` lines.

| Rule tried | What broke it |
| --- | --- |
| Match by `was` if that name exists, else by id | Each repeat of a swap swapped again. |
| Also remember each link's last name, and skip a rename that has been made | A swap back has the very same `was` lines as a repeat. It was taken for one, and the paths then crossed over. |
| The same, but the paths break that one tie | Kept. A link stands where the other stood in the paths of the same names, or it does not. |

Two more cases came from asking what an operator does next. A rollback applies the file from before the rename, which has no `was`; a new name that a vanishing
link used to have is therefore a rename back. A wrong guess there only counts old reservations against a new link, which is the safe side. And a `was` that
names nothing is an error when its link is new, since a typing mistake would otherwise give exactly the empty link that `was` is there to prevent.

## What `apply` asks about

Asking about every removal, paths included, would have been simplest, but scripts that edit paths would have stopped working. It asks about edges, links and
classes, and about three shapes that do the same harm while removing none of those: an edge that loses all its paths, one path of the file's last edge that loses
its last links, and two links that change places in every path. A test cuts a file at every line and requires that the rest is invalid, is asked about, or
only lacks whole paths. A cut in mid-line that leaves a valid value (`1h30m` to `1h`) is not caught. A missing final newline would show it, but editors
save files that way every day.

## Forgetting

Shrinking a removed link to an empty record only delays the limit. Renumbering would touch every log. Reusing a number looked dangerous until it was seen to be
a rename of an empty link: within one steward, edges and ledger need no new rule, and anything left over could only count against the new link. The one
real danger is the other way round: forget a link that still has reservations, add it again, and it starts empty. A time limit cannot exclude that, because an
edge that has not heard of the removal goes on renewing. So a link is forgotten only if it never had a sharer, or if its steward, following the very plan
that is being replaced, shows nothing held. Five batches of 45,000 links now apply in turn.
