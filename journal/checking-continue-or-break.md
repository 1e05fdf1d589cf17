# Checking a recovery that continues or breaks

## The problem

The old checker could not know what a merge should produce, so it excused whatever one might. An id in a later incarnation
was checked only if exactly one earlier log could have been its author, and a carried expiry, a late copy, a twin's release and
the blind minute each had a rule of their own. Its checker was rewritten from the rules of the new recovery, before the
code that it judges existed. Only the names of the view's fields were agreed beforehand.

## The model

A break takes one whole log, and says where that ended. So the record of the new incarnation is a copy of the old one's as it
stood at that point, and from then on nothing distinguishes it from any other.

To make that copy, each request notes how far the log had been written when it was taken, and each answer how far it had been
synced. An answer at or before the log's end is in. A request at or after it is out. What lies between, which is about one frame,
is a change that may or may not have been made, and the checker had those already for crashes.

| Option | Why not |
| --- | --- |
| Replay the copy's frames, and compare the book | It trusts the log's format and the edge's own replay, and misses a change that was answered and never logged. |
| Date changes by the edge's clock, as before | Two machines' clocks overlap, so the old checker gave up whenever two logs could reach one time. |
| Compare positions alone | Two runs from one closed log share positions. Marks order by run first. |

None of these was built. The invariant on charges is unchanged, and an earlier incarnation's admits still count until they expire.
That is too weak for restored reservations, since the fence hides an overdrawn account. So a confirming answer after a break is also held to the quota alone.

**The choice of log is judged by the disks, and not by home's list.** No whole copy that has survived may rank above the one taken, unless an operator
gave it up, or the plan dropped its keeper and another has had as much. This checks the list and the choice together, and a wrong list cannot excuse itself.

**An excuse belongs to a machine, and pays for one break.** It used to belong to the edge.

## Limits on the faults

Gone: a trusted disk's second copy of its position, the need for every backup to have heard past an image, the ban on losing those backups' disks or changing the plan meanwhile,
and the excuse for a stop on a stalled disk. One rule replaces the first three: home must have heard past the image.

New: members stay dark for good only after a steward's founding is over. Chaos found that two of three trusted founders do not go on without the third (about 1 seed in 1,000).
A founder that has never held an entry cannot be told from a lost disk that was set up again, so the wait stays.

## What it found

Seeds are fresh from the third row on. A seed replays only on its own commit.

SWEEPS

| Failure | Whose | Cause |
| --- | --- | --- |
| `panic` | Edge | A leap of the clock was logged after the close record. |
| `panic` | Edge | A start named an awaited backup that its old plan lacked. |
| `lost` | Edge | A Reserve was told that its id had ended, when the id had only passed an expiry which the tail had extended. |
| `needless-break` | Edge | A start took a number and crashed. The next process resumed the run before it, and was superseded by that number. |
| `bad-events`, `altered` | Edge | Two breaks that had heard the same incarnation took the same name, so one sequence named two events. |
| `no-backup` | Backup | A keeper that could read neither of its logs was never refilled. |
| `lost`, with tiny limits | Edge | It was ready after the first page of a statement, and took the links of later pages for overdrawn. |
| `stuck` | The fault model | The founding, above. |
| `altered`, `bad-events` | Checker | A second break found no version of an id that nobody had asked about since the first. |
| `overdrawn`, `altered` | Checker | Answers in the step that ended a run were dated by the empty view after it. |
| `worse-log` | Checker | It judged starts that continued, a run's new number as a later log, and the wrong machine of a cloned keeper. |
| `false-copy`, `copy-erased` | Checker | It mixed up two machines of one keeper, and forgot that a read had failed once the disk was mended. |
| `lost`, `revived`, `hidden-loss` | Checker | It was stricter than the rules: about a Release that an ancestor's log has, a revision made after the break, and an incomplete listing under an unsure clock or an old plan. |
| `overdrawn` | Checker | A new class limit has no quota at the edge until its first statement. |
| `over-granted`, `unbacked-quota` | Checker | What `fence end` had kept went on counting in an incarnation whose heir had released it, or moved to an heir that never served. |
| `early-reclaim` | Checker | A barred lone member's offer was held to the reservations of later runs. |
| `needless-break` | Rig | It did not excuse a replaced machine that had never started, and took a stop before the verdict for a close. |
| `unbacked-quota`, `stuck` | Chaos | It put a trusted disk back under a boot mark that did not describe it yet, gave `fence end` only once, and killed a moved node before its disk was bound. |

A count also showed a fault that no check did: in the first 300 seeds no process ever resumed its run, and the summary listed that as something that never happened.

**A wrong guess.** The fit check first walked the whole record for every answer, which costs nothing in chaos. Stories with 10,000 restored ids went from 2 s to as much as 200 s. A running upper bound now spares the walk.

## Planted bugs

PLANTED
