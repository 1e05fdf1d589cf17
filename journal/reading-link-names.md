# Which link a name in an answer means

**Problem.** Chaos seeds 12000024016 (on 4814c7d), 12000030582 (2db1e0f) and 10000032698 (2ee41af) failed as `altered`, on a listing that showed
a reservation exactly as it had been acknowledged.

**Cause.** The checker's claim, its open requests and the process's plans were printed at each violation, and all three have one shape. A reservation
lies on a path, and a Modify to that same path is lost in a restart. A plan renames one of the path's links and gives its name to a new link. The edge
shows the old name until it has recorded the renaming, which is what keeps `List` in step with events ([following paths](following-paths.md)), so the edge is right.
The checker took any unanswered Modify to the path shown as proof that the names were the present ones, and so put the reservation on a link that its path never had.

**Wrong guesses.** `Unconfirmed` suggested a bad merge, but these edges had not begun a new incarnation. Two of the seeds passed on later commits, which
suggested that 4a70840 had fixed them. With that change alone applied to their commits they still fail: the later runs had only diverged.

## The kind

The checker guessed one meaning for the names from the requests that were open, and then tested the guess. Made-up histories showed more right answers that it refused:

- The reservation was renamed twice, and shows the name in between, which another link now has.
- An unanswered Modify led to a link whose name has since passed on.
- A restored reservation is renewed under its old names. It was charged to the link that has them now.
- A name passes to another link while a request waits, and the edge reads it again.
- A name is both the old one of the reservation's link and the present one of an unanswered Modify's.

| Option | Verdict |
| --- | --- |
| Have the edge show the present names at once | No. `List` would change with no event. |
| Drop the clause about the path | It passes the three seeds, and none of the cases above. |
| Accept a name for any link that has ever had it | No. It passes names that go backwards, and a change of route that is answered with a stale one. |
| Read the names by each plan that the edge has had, and keep the readings that the history explains | Chosen. |

A reading is explained if the last answer or an open request leads to those links on the path shown, under a plan that the edge has held since that answer or request,
and if it agrees with `stranded`, the rate and the expiry. The names last acknowledged also keep their meaning, except in the answer to a change of route. With no such
reading the names are the present plan's.

In the last case two readings remain, and no client could tell them apart. The claim then counts on the links that they share, and after every step the checker
tries the invariant with each reading, together with those of any other such claims. A reading that breaks it, or that a later answer contradicts, is dropped for good.
The seed fails when none is left.

With only the checker replaced, each seed's trace on its own commit was the same up to the old violation, and the seed then passed.

## The first replacement was weaker

2255809 ended the false alarms, and passed every history and seed. A second reader then wrote six wrong histories that the checker of 12264e8 caught and that one passed.
Each reading that it kept without need hid a fault, since a claim with two readings counted on neither link.

| What passed | Why | Now |
| --- | --- | --- |
| A repeat admits afresh under a stale name, or at five times a link's capacity (two histories). | A lost Reserve explained the old name, though the expiry was too late to be its own. | The expiry must be one that this Reserve or an open Extend could give. |
| A Modify with two options overbooks its new link, or is later shown on the link that it left (two histories). | The option that keeps the route explained the old name, though the rate was the other option's. | Only options that fit the answer count, and only readings that are possible are recorded. |
| A name fits two links, and both are then filled. | The claim counted only on shared links, and there were none. | Each reading is tried against the invariant. |
| A name goes backwards, long after the edge once had an older plan. | One step back allowed every old name for the rest of the run. | Only plans held since the last answer count. |

All six are in the table in `check_test.go`. Passing seeds cannot show that a checker is as strict as before: that takes wrong histories, run against both versions.

## What is still allowed

- While one reading of a name keeps every promise, the checker accepts it, even if the edge meant the other.
- Once an edge has gone back to an older plan, a reservation that it takes over from another incarnation may show the names of any plan that it has had, since the restored log may be of any age.
