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

A reading is explained if the last answer or an open request leads to those links on the path shown, under a plan no older than that answer or request,
and if it agrees with `stranded`. The names last acknowledged also keep their meaning, except in the answer to a change of route. With no such reading the names
are the present plan's, and are judged as before.

In the last case two readings remain, and no client could tell them apart. The claim then counts only on the links that they share, as it does while a Modify is
unanswered, and the first answer that tells them apart binds the edge.

With only the checker replaced, each seed's trace on its own commit is the same up to the old violation, and the seed then passes.

## Left as it is

`Checker.shows` matches what an operator keeps at `fence end` by the newest plan's names. If a name has passed on, it takes a kept reservation for a torn-down one,
and does not count it until the edge next shows it. That can miss a fault, and was not seen to report a false one.
