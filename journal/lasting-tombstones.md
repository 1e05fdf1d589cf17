# Telling a tail's admits from the log's

## The problem

After a break, a Reserve that names a revision must be admitted if only the lost tail had that reservation, and refused if the log has seen it end.
The edge went by the revision's date alone, since an id's tombstone lasts only a minute. That was wrong in four ways.

| Case | How it was known |
| --- | --- |
| The log's last frame and the tail's first admit share a millisecond. | About 1 chaos seed in 5,000 failed, once [the border had been moved](bugs/the-logs-last-admit-passed-for-the-tails.md) to the other side of that millisecond. |
| A lost reservation is released after the break. Its date still says "tail". | A ported test. 36f29d99 remembered such a Release. |
| The date has 23 bits, so a reservation that is 2.4 hours old has the date of a new one. | By reading. |
| A running edge breaks. Its gap began with the run, and so covered all that the run had admitted and released. | A known issue. |

## Options

| Option | Why not |
| --- | --- |
| Put the border on either side of the shared millisecond | Both had been built. One revives a quiet edge's last admit, and the other ends a busy edge's sessions. |
| Date each frame's admits after the last frame's | The dates run ahead of the clock without limit at over 953 frames a second. |
| Write at most one frame a millisecond | Every answer would pay for a rare fault. |
| Finer dates | Stored revisions would change their meaning, dates would repeat sooner, and two admits can still share an instant. |
| Admit lost sessions only in the minute after the break | A session with a ttl of an hour comes back after 20 minutes. |
| Keep the id itself dead for longer | A caller that reuses its ids would be shut out for hours. |
| **A tombstone for the one reservation** | Chosen. |

Only the last was built this time.

## The rule

A date now decides only what *may* be the tail's, and the shared millisecond may. The end of any such reservation leaves a **lasting tombstone**, under a key that is made of its id and its life.
That stays for `max_ttl + lease`. By then all that the tail admitted has expired, so its gap admits nothing more. The record is an ordinary tombstone, so the format is unchanged and compaction needed no new phase.

| End | What leaves the tombstone |
| --- | --- |
| A restored or readmitted reservation ends. | `RememberEnd`, if its date falls in a gap in any period of 2.4 hours. |
| One was admitted and released within the log's last millisecond. | The replay keeps the ends whose revisions are as late as the log, and the start looks through those. |
| A Release finds nothing to end. | It buries the revision that it names. With none, it buries whatever the tails so far had of that id. |

The last row's second case is the one that users meet. A session that releases its own reservation never asks again, and another caller cannot read the revision of a lost one.

Two things had to change for tombstones of hours to lie beside those of a minute. One far tombstone held up the 1,023 behind it in its row, so a few thousand would have kept millions of ids dead. Rows are now filled by spans of 17 s.
And a start used to strip the dates from the latest tombstones, to give them a fresh minute, which would have shortened these. It now only lengthens them.

A run that knew of no tail has kept no such tombstones. So a log now says when its run began (feature version 6), and a break of a running edge admits again only what is dated strictly between the old log's end and then.

**A wrong turn.** The first design marked every restored reservation at the break. After an outage of over 2.4 hours every date falls in the gap, so that would have doubled the book in one frame. Marking at the end replaces an entry with something smaller.

## How it is checked

About one chaos seed in 26 now loses a disk up to three times, while a call comes every 0.6 ms and frames take under a millisecond. Its sessions come back at once, and again after their ids' minute.
The checker demands that a lost reservation is admitted until its expiry, where it used to stop demanding that at the end of the fence. It also demands that no ended one returns, however late.

| Planted bug | Seeds of that kind until it was caught, on four cores |
| --- | --- |
| The shared millisecond is the log's, as before. | 7 |
| Each of the four ways to leave a lasting tombstone is left out. | 6 or 7 |

With chaos's usual disks the first took 582 seeds of all kinds, since frames seldom shared a millisecond. Calls that name a lost revision rose from about 30 in 400 seeds to 778.
An exhaustive test of package `lineage` covers the repeating dates, which no simulation is long enough for. The cost to a Release, a few comparisons, was not timed.

## Limits

- A process buries at most 100,000 Releases that found nothing, and fewer with little memory, since callers can make those up. Later ones keep their id dead for the usual minute.
- A raise of `max_ttl` [can open a gap again](bugs/a-raised-max-ttl-revived-a-released-reservation.md) only for what ended before `finish-upgrade`.
- A run that began before `finish-upgrade` does not say when, so after a `put-back` of it [nothing is regained](bugs/a-put-back-of-an-undated-run-revived-reservations.md).

## The other rows about lost sessions

| Row | Outcome |
| --- | --- |
| A late Reserve hides a lost Modify. | **It no longer did.** The test compared revisions, but since the rebuild the session's renewal gets `data_loss`, and then sees a new incarnation. The test now demands that. |
| A lost session names a path that its edge has yet to hear of. | **Undone.** `path_links` stands in for a path that seems to be removed, and a plan cannot tell removed from not yet added. Ignoring the field fixed this row, but ended every lost session whose path was removed, which [is worse](second-reading-of-the-front-door.md#released-programs). |
| A session's last renewal was lost, and it reaches its restored expiry. | **No fix.** An Extend does not move the revision. So the log and the later Reserve are the same whether the tail had that renewal or another caller's Release. In the second history the reservation has been both released and reported as expired, and admitting it would undo each. |
| A lost session reserves again on other terms, and its first Reserve is repeated. | **No fix.** Only the tail had the first terms. The repeat names no revision, so it is the same as a stranger's Reserve of a live id, which must not be told "admitted". |
| A replaced machine's Modify is hidden by one at its replacement. | **No whole fix by revisions.** Two machines that change a reservation in the same 4 ms give the very same revision, so an Extend that names it is the same from either caller. Giving incarnations alternate ticks was weighed and not built: a break from an empty log does not know whose turn it is. The answer does show the new incarnation and the terms, by which the Go client mends it. |
| A folder is moved before its start has reached home. | **Fixed.** The stop logs that the disk was found in its place (feature version 6). A close record would have been simpler, but would also overrule a `trust_disk` that has been withdrawn, which only home can tell the start. |
| A running edge that breaks takes one long step. | **Fixed.** Charging 40,000 reservations cost 1,360,730 in one step, against a budget of 250,000, and the replay before it was not even counted. Both are now jobs that the pacer slices, as is the charging at any start that is no resumption. |

## What else could go

Coverage of 300 chaos seeds was searched for functions of the edge that never ran. Two were dead, `Await` and `SkipPast` of the commit log. The others serve the host, the operator, streams or a full disk.
What is left of regaining is this entry's rule, which the released client needs: it takes a `data_loss` for its Reserve as final, and an ordinary admit would revive released sessions. So the core did not shrink here.
