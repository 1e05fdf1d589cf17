# Checking a recovery that continues or breaks

## The problem

The old checker could not know what a merge should produce, so it excused whatever one might. An id in a later incarnation
was checked only if exactly one earlier log could have been its author, and a carried expiry, a late copy, a twin's release and
the blind minute each had a rule of their own. It was rewritten from the rules of the new recovery, before the
code that it judges existed. Only the interfaces were known by then. It was corrected afterwards with the code in view, as the table below lists.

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

No seed is in two rows. The code changed between them, and a seed replays only on its own commit.

| Commit | First seed | Seeds | Failed | Of those, the product's |
| --- | --- | --- | --- | --- |
| 309921c9 | 0 | 3,000 | 42 | 15 |
| 67b4b78e | 3,000 | 3,000 | 19 | 6 |
| f97b5b91 | 6,000 | 6,000 | 15 | 6 |
| Just before e9129249 | 12,000 | 8,000 | 8 | 0 |
| 2fae61a0 | 100,000 | 20,000 | 2 | 0 |
| 78b9a8cb | 200,000 | 40,000 | 5 | 1 |
| 601437e7, the first with the gate on senders | 300,000 | 45,000 | 17 | 4 |
| a2252b6e | 400,000 | 10,000 | 1 | 0 |
| 4630e507 | 500,000 | 20,000 | 7 | 2 |
| c2b019e1 | 600,000 | 19,000 | 8 | 5, and 2 not known |

In the first three rows, a few seeds of each kind were traced, and the rest were put down to the same cause by their message. From the fifth on, each was traced, or passed on its own commit with the fix.

| Failure | Whose | Cause |
| --- | --- | --- |
| `panic` | Edge | A leap of the clock was logged after the close record. |
| `panic` | Edge | A start named an awaited backup that its old plan lacked. |
| `lost` | Edge | A Reserve was told that its id had ended, when the id had only passed an expiry which the tail had extended. |
| `needless-break` | Edge | A start took a number and crashed. The next process resumed the run before it, and was superseded by that number. |
| `bad-events`, `altered` | Edge | Two breaks that had heard the same incarnation took the same name, so one sequence named two events. |
| `no-backup` | Backup | A keeper that could read neither of its logs was never refilled. |
| `lost`, with tiny limits | Edge | It was ready after the first page of a statement, and took the links of later pages for overdrawn. |
| `lost` | Edge | A revision that a cut-off original made after the break was answered `not_found`, though its reservation was admitted before. |
| `ledgers-differ` | Replica | Machines that were all put back led a steward's old generation, in the seconds for which the gate kept the edges' plan from them. |
| `ledgers-differ` | Replica | A barred lone member took a term from a heartbeat that was meant for its clone, and elected itself above the bar. |
| `leaked`, **open**: seed 519282 | Gate | Two edges remembered a link as down, and came back after a refounded steward had stopped taking that from edges. They refuse the link, and the ledger has it as up. The last step is read from the code. |
| `wrong-way`, **open**: seed 519640 | Giving way | An excess of 42 kbps outlasted two ttls. The cause was not found. |
| `worse-log`, **open**: seed 614415 | Home | A lone member was cloned, and only its original then committed an edge's list of backups. The clone had an empty list, so the wiped edge took an empty log although a backup had a whole one. |
| `stuck`, **open**: seed 613735 | Not known | An edge heard no leader for 4 s after the faults had ended, and was reclaimed. Messages that a fault had delayed may be the cause. |
| `needless-doubt`, **open**: seeds 603450, 608920 | Edge | An admit in the tail, made at the same instant as the log's last frame, gets a final `data_loss`, and should be admitted again. Its session ends. |
| `wrong-way`, **open**: seed 602199 | Not known | A refused session was renewed while some excess still lasted. That check had just been tightened, and may now be too strict. |
| `false-copy` | Checker | Two machines wrote the same bytes at the same instant, after different frames. |
| `stuck` | The operator | Behind the gate, a wiped machine needs a new folder if only nodes that it does not know, or too few edges, have the plan. Edges that offer different plans do not add up. The simulated operator now issues one. This is a new cost for real ones too. |
| `stuck` | The operator | Three of five members lost their disks within 2 s, during a change of members. It took a replica that was set aside for the furthest survivor, and did not refound. |
| `stuck` | The fault model | The founding, above. |
| `altered`, `bad-events` | Checker | A second break found no version of an id that nobody had asked about since the first. |
| `overdrawn`, `altered` | Checker | Answers in the step that ended a run were dated by the empty view after it. |
| `worse-log` | Checker | It judged starts that continued, a run's new number as a later log, and the wrong machine of a cloned keeper. |
| `false-copy`, `copy-erased` | Checker | It mixed up two machines of one keeper, and forgot that a read had failed once the disk was mended. |
| `lost`, `revived`, `hidden-loss` | Checker | It was stricter than the rules: about a Release that an ancestor's log has, a revision made after the break, and an incomplete listing under an unsure clock or an old plan. |
| `overdrawn` | Checker | A new class limit has no quota at the edge until its first statement. The ledger may by then hold its copy as a fence. |
| `over-granted`, `unbacked-quota` | Checker | What `fence end` had kept went on counting in an incarnation whose heir had released it, or moved to an heir that never served. |
| `lost`, `overdrawn` | Checker | An `unavailable` from a run that had been left behind dated a later run's admits. The first guess, a rival start that had never answered, was wrong. |
| `overdrawn` | Checker | A request that waited met a quota which the edge had neither before nor after. |
| `bad-events` | Checker | Pages of older events lack renewals, so it numbered them wrongly. |
| `early-reclaim` | Checker | A barred lone member's offer was held to the reservations of later runs. |
| `needless-break` | Rig | It did not excuse a replaced machine that had never started, and took a stop before the verdict for a close. |
| `unbacked-quota`, `stuck` | Chaos | It put a trusted disk back under a boot mark that did not describe it yet, gave `fence end` only once, and killed a moved node before its disk was bound. |

A count also showed a fault that no check did: in the first 300 seeds no process ever resumed its run, and the summary listed that as something that never happened.

**A wrong guess.** The fit check first walked the whole record for every answer, which costs nothing in chaos. Stories with 10,000 restored ids went from 2 s to as much as 200 s. A running upper bound now spares the walk.

## Planted bugs

There are 122. Those that broke merging, the blind minute, the set-aside quota or the second copy of the position went with those, and about two dozen plant wrong readings of the new rules.
Chaos caught about half of the new ones within 150 seeds. The others need a silence of 10 s, or a tail of one particular change, so each has a story in `rig`.
The traps in the stamp file, the identifiers and the slots lie in the host, which the simulator fakes. None is planted for an edge that has never had a link.

**Still thin.** A call that names a lost revision did not occur once in one range of 600 seeds. Sessions now renew after a break, which gives 30 such calls in 400 seeds, so the sweeps before c2b019e1 say little about them.
The checker also takes a revision for lost only if it was made half a second before the break.
