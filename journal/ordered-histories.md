# When an edge's history forks

## The problem

Two wrong answers had one cause: two branches of an edge's history met, and nothing said which was later.

- A machine lost power just after an admit. Its replacement restored the backups, callers raised 30 rates from 2 to 25 Mbps, and it died. The first machine
  was booted again. Neither log included the other, so the merge kept the entry with the later expiry. The expiries were equal, the old rates stood, and
  `fence end --keep-restored` then let the link reach 167%.
- Two runs began from one closed log. The first reached one steward and acknowledged a Release. The second reached another, and showed the id as confirmed.

## Each reservation says when it was changed

| Option | Why not |
| --- | --- |
| The later incarnation's log wins whole | That incarnation may have restored nothing, as when both backups were wiped. The old disk's 10,000 live reservations would be thrown away. |
| The later log wins for each id that it holds as ordinary | The bit is lost when the entries become restored, so a third history breaks it. An id that was released over a minute ago has left no trace, and comes back. |
| Keep a restored id's tombstone until it would have expired | Callers could not use the id again for hours, and it needs a bit on renewed entries anyway. |
| The time of the last change | It orders entries, but cannot say whether a log has *seen* a change. A clone's original goes on admitting at times that the clone's log seems to cover. |
| **The run and log position of the last change** (chosen) | The ancestry already says how far a log reflects each run, so an id that is missing from a log which reflects its stamp has ended. |

These were weighed by argument, and only the last was built. A stamp costs 8 bytes of memory, which makes a slot exactly 64, and about 7 bytes in a restated record.
An event's record has none, since its place in the log is its stamp. The run is a 22-bit tag. Two stamps are ordered by incarnation, and then by position.

Three rules went: "the newest copy replaces all", "else the later expiry wins", and the forgetting and dating of tombstones before a merge.

Things that were not obvious:

- **A copy claims more than it holds.** A new backup's first frame carries the whole ancestry, and the reservations follow slice by slice. The old merge would drop every restored
  entry for such a copy. A replay now notices gaps, and a copy that is not whole can add entries but ends none by its silence.
- **An operator's word is a change too.** After `fence end`, an old disk must not bring back what was torn down. The ancestry then claims all of every earlier run.
- **A tombstone has no stamp.** It counts as made at the last point of its history. A key cannot be told from its "lapsed" twin, so this incarnation's own tombstones cannot be told from
  restored ones. Once the edge answers, every tombstone therefore won. That lost confirmed admits, and [endings](endings.md) replaced it.

## Witnesses must intersect

A run acknowledged a Release after any one steward, and confirmed a reservation after the stewards of its path. Those sets need not meet.

| Option | Cost |
| --- | --- |
| A Release waits for a steward of the id's path | Unknown ids, moves to another path and events each need a further rule. |
| One fixed steward for each edge | Its outage stops everything after a restart, and a new plan can change which it is. |
| One steward to release; all of them to rely on the old log | Built first. While any steward was out of reach, a restarted edge could renew nothing that it held, on any link. |
| **To release, every steward, or one and a backup. To rely on the old log, every steward, or one and both backups** (chosen) | Renewals wait only while a steward and a backup are both away. A backup's word counts once it is synced, so with a steward away they resume after about 1.5 s. A backup that is put back along with the edge can still hide a release. |

An admit needs only its own stewards, so the Release of an id that the edge does not know still waits for all of them. For the same reason a Reserve with options waits
for the stewards of all its options. Two seeds in 200,000 had each run admit it by another one.
The stamp says which entries are this run's own, and those are confirmed at once. Events from before the start are common to both runs, and are listed at once too.

An edge with no paths has no steward to ask. One simulated run in about 600,000 showed a retired edge dating one expiry twice. Such a start now begins a new stream of events.
