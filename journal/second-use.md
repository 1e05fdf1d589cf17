# What a second user found

The features of groups, classes, fibre cuts, events and credentials were tried again on real processes, by a reader who had not written them. The simulator had
passed all of it. What it missed has one thing in common: the checker compares numbers and ids, and these faults were in names, in order, or in room that lay idle.

## Events changed after they had happened

An event pointed to its route, and a route took its names from the present plan. So after a link was removed and its number reused, an old event named a link that
the reservation had never crossed. Between the two it named `""`. Adding a last class turned every past `tv` into `bulk`, but only after a restart if the route had left the table.
Whoever bills from events would have billed wrongly.

| Option | Why it was or was not chosen |
| --- | --- |
| Keep forgotten links in the plan while any edge has an event on them | The plan would need word from every edge, and renames and classes would still change events. |
| Put the names in each route's note | A list of 64 long names is 8 KiB a note, and a replay would hold a copy of them for each route. The memory budget assumes that names are shared. |
| **Note each link's name once, and again when a route needs another** | A route's note stays small, and a replay shares the strings. |

A route now has an immutable `routeNames`, which events share. The short record of an end, which has only a key, would have taken the names of the entry's last record.
A change of names therefore marks every entry as not stated, so that its end is logged in full. A route counts as 128 bytes more.

One case is left. A reservation that expired while its edge was down, on a link that was forgotten and reused meanwhile, can get the new link's name in its `KIND_EXPIRED` event.

## Stranded television held the band of calls

A random test asked, whenever things were calm, for 1 Mbps on every path that was under 80% of each limit. It was refused at 59% of a limit. A stranded reservation
of a lesser class could not move because its own limit was full, but it still wanted its rate of the link and of every wider limit, and wants come before all else.
With six edges and one stranded 25 Mbps reservation at each, calls stopped at 86% of a 1 Gbps link. They now pass 95%.

The first fix dropped the wider wants only while the narrow limit was known to have no room. That passed the test and changed nothing on real processes, because that
knowledge lapses on a limit that is under 95%. The rule is now that the narrow limit is short and holds the move up. In `primetime` at 60 edges the numbers moved
and stranded changed by under 0.2%, and the first cut's false rejects went from 200 to 222, in one run each, with other changes between the two builds.

One case was left over, found by reasoning. An edge that is down records its expiries only when it returns, and by then a removed link's number may have gone to another link, whose name those events would get.
Putting the count of reuses into every route and into the log would have told the two apart. It was simpler to remove the cause: `apply` keeps the number while a former sharer is silent and not retired.

## A batch was not in order

`[Reserve x with wait, Extend x, Get x]` answered admitted, `not_found`, `not_found`. Giving the waiting request its last decision at once would have restored the order,
but would turn the usual case into a rejection. Splitting the batch in the server would have let a stream's next batch overtake it even when nothing waited. So the server
marks an operation that follows a wait on the same id, and the edge keeps it behind that one. Requests of other calls are never held, since without `wait` no answer may wait for the network.

## A session took older terms silently

If a Modify is lost with the disk, the next Extend answers with the older rate. The session stored that, and its owner went on sending at the newer one. It now asks for
the owner's terms again, and counts the renewal only once it has them. The price is that it also undoes a change made behind its back.

## The commands

- Without the cluster's folder, `fence end` could not look for an edge that was cut off, and freed its quota while it ran. It now takes the address from the plan.
- `fence end` failed if it came before the edge had checked in, which is when a script runs it. It now waits up to 10 s.
- The README reserves 8 Mbps and then runs `link`, which showed nothing reserved, because a steward hears of small changes only every 10 s. `link` now asks up to 64 holders. `status` does not, since the live page would do so each second.
- `status` told the operator to free quota that had just been freed, and no view but `link` showed a class over its lowered limit.
- An edge that had missed a change of CA needed a restart after it got its new files, although the manual said otherwise.

## What was tried and held

- A random operator on three to five real edges mixed requests of every kind with renames, removals, new classes, cuts, stops, kills, lost disks and `fence end`.
  After each step it compared the listing with a replay of the events, and each share with a recount.
- Folders of the last release opened after a stop, after a kill and with a fence in force, and then took classes, a rename and a cut.
- 200 variants of the three file formats gave no misreading and no crash.
