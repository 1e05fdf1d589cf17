# Continue or break

## The problem

An edge that had lost its history used to rebuild it while it served. Each backup's copy was merged into the live book whenever it
came, so every reservation needed a stamp, every end a record that outlived its tombstone, and every restored reservation a second kind
of charge. Each fix added a state, and each state new cases: 98 of 137 known-issue tests were about recovery, package `edge` had
grown to 11,222 lines, and its `Edge` to 303 methods.

## The design

A start has one outcome, and has it before the edge answers anything (package `edge/start`).

1. A crash in the same boot resumes the run, if home had checked that run in.
2. Any other start takes a run number at the edge's home, which also says how far the log was heard to get, and who may hold a copy.
3. It **continues** with its own log if that is closed or its disk is bound, and no witness has heard past it.
4. Otherwise it takes the whole log that ranks highest. If that is a closed copy which nobody contradicts, it continues. If not, it
   **breaks**: it begins a new incarnation, and the stewards fence the old quota.

What a break restores is ordinary. It counts against the new quota, so an account may begin overdrawn, and one test, that use fits quota,
guards every "admitted". What no copy had is lost whole. The log keeps only the span of time of that tail, by which it knows a revision
from it.

## Rules that changed on the way

| As first planned | As built | Why |
| --- | --- | --- |
| A position of an earlier incarnation says nothing. | A position says nothing if its *run* is older than the oldest that the log's incarnation lists. | B breaks as run 2 and dies unheard. A continues the old incarnation as run 3, and admits. B's next start took that for an earlier incarnation. One comparison now also covers forgotten runs. |
| `put-back` says that a disk is not bound. | It forces a break, even of a closed log. | A closed log is a proof only because witnesses remember later runs, and they may have gone back with it. |
| Trust comes from the plan. | The log must also say that it was written under trust. | A start that waits goes on saving plans. Applying `trust_disk: true` and restarting continued an untrusted disk, although no word was false. |
| A contradiction forces a break. | It is also logged at once, in a frame with no position. | The witness may be dark at the next start. A position would lift the old log's rank. |
| Every start but a crash in the same boot takes a number. | So does that one, unless home had checked its run in and no later start has asked for a number. | Two copies of a closed log both answered. And the simulator found a process that was superseded by its own predecessor's number. |
| Wait up to 2 s for witnesses. | The 2 s count from the start, with at least 1 s after the number. | After a blackout that left a bare majority and a dark backup, the waits added up to 3.1 s. |
| A close goes to the backups ahead of the disk. | Only once the disk has stalled, and such frames rank a copy but are no testimony. | Otherwise a power loss during a clean stop is a break. |
| An edge takes a number with its first link. | It starts again within its process, through the verdict. | It may only be its plan that is old. The same restart serves a late contradiction, `put-back`, and a home that is refounded during a start. |
| An overdrawn edge declares only its quota. | Use counts as quota only at a steward where the log shows that it has fitted since the last break. Otherwise the refounding's fence stays. | Quota is not logged, so a rebooted edge knows neither figure to be safe. |
| In doubt, a revision from after the break gives `not_found`. | Only while the id's tombstone lasts. | A replaced machine that is cut off also makes later revisions. |
| The tail gives `data_loss` until the fences end. | A revision from a tail always does, for the last 32 breaks. | A prompt `fence end` would otherwise end the very sessions that it is meant to save. |

A cluster of one keeps its one rule: after a break it only renews, since its ledger may have gone back with its log.

## Choices

**Saving a chosen log.** It must replace the disk's log together with the start record, or a power loss leaves a bound disk with
a log that lacks its tail. One frame would be atomic, but is as large as the book. Copying the backup's frames as they are needs up to five
times the book's worth of space. So the log is restated into marked frames, which a replay ignores unless the last is there. The
migration of old folders uses the same writer. These were weighed, and only the last was built.

**Naming an incarnation.** Its run number would do, but stored ledgers name fences by dates. It stays the time of the break, which
is also the end of the gap and the first event's sequence: no edge makes an event each nanosecond, so no sequence is used twice. A first
version named a quick second break one second after the last name heard. Two starts that had heard the same then chose the same name, so the distance is now random.

**Fetching an overdraft.** An overdrawn share asks for all that it lacks, or nothing. At first it also got its usual band, and so
swallowed 100 of a link's last 197 Mbps without being able to renew anything.

## The split

`Edge` is now the order of a step, with 29 methods. The parts first got types of their own within the package. A program then
listed every name that crossed a planned border, which showed two references pointing the wrong way, and moved the files. The
simulator's digests were identical across both steps, over 200 seeds. `Ready` came after that, and does change traces, since it puts a step's
frame before its messages. A Reserve and its Release took 2.7 to 3.2 µs without it and 2.7 to 2.8 with it, against 3.2 before the rebuild
(two runs each of `BenchmarkReserve/plain/15000` on a busy machine, so no difference is shown).

The edge, its recovery and its lineage went from 13,035 lines to about 9,700. The borders are wider than one would draw them afresh: `admit` reads
many fields of shares and routes. But only `quota` can change a total, and only `Ready` reaches the outside.

## Limits

- After a break, a link whose fence leaves no room for the restored reservations renewed none of them until `fence end`. It now [renews a part](renewing-in-part.md).
- A reservation that was extended only in the tail lapses at its restored expiry.
- A replaced machine that is cut off goes on making revisions. If another caller has modified the reservation at the new edge since, an Extend that names one of those passes.
- If the release of an id and its next admit were both in the tail, the restored holder keeps the id.
