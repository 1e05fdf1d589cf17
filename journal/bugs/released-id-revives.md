# A released id was admitted again after a lost disk

Found by model testers: `kb3-released-id-revives` in ../shared/bugs/record, and `kb4-released-id-through-new-steward` in ../shared/bugs/known.
A cut-off edge confirms a Release and loses its disk. Five seconds later a repeat of the Reserve is admitted. Nothing is overbooked: the repeat takes new quota, or the fence covers it.

## No fix keeps the edge admitting

Take two histories. In one, a cut-off edge admits and releases an id, and its disk is lost. In the other the id was never used. Every survivor holds the same bytes in both, and the next Reserve of that id must be refused in the first and may be admitted in the second.
So either a Release waits for a backup, which the brief rules out, or the replacement refuses every unknown id for a minute. It cannot count from the loss, since the old machine may have run until the new process began.

## The fix

An edge whose log may lack releases is *blind* for that minute (`recovery/blind.go`, `edge/blind.go`). It rejects a Reserve of any id that is not live with `CATCHING_UP` and the time that is left.
The repeat of a restored one gives `unavailable`. The first build rejected that too, which the independent check counts as denying a live id.

| Start | Blind for a minute from |
| --- | --- |
| An empty, damaged or copied disk with no proof, or one that the boot mark or an operator speaks against | The start of the process |
| Some node has heard more than the log holds, before every steward has checked the run in | That news, since a machine that is being replaced may still answer |
| The same, later | The start of the process, if that is under a minute ago |
| A proof is disproved | That moment |
| A proof that no steward can confirm, because all are new to the edge, while a backup is silent (`kb4`) | The start of the process |
| A crash, a power loss, a clean stop, a move, or a closed log that is inherited | Not at all |

The end is logged, so it outlasts restarts and moves. `fence end` does not lift it: that word is about traffic, and not about requests that are on their way.

**The five promises.** The rejection is local and immediate, and touches no quota. Extend, Modify, Release and Get go on, and so does a Reserve that names a revision, so restored sessions renew and lost ones are regained.
The edge stays ready, or a balancer would keep those renewals from it. Promise 5 is missed for that minute on that edge, as it already is while a fence is in force.

**Cost.** No new reservation on an edge for a minute after it loses its disk without a clean stop.

## What was tried before

| When it refuses | `kb3` | `kb4` | What else |
| --- | --- | --- | --- |
| After any start on a new or suspect disk | Unproven: the case itself needs a fresh id admitted within 15 s. | Still shows | 16 of the simulator's stories fail. |
| Only if some node has heard more than the log holds | Still shows, since a cut-off edge's tail is what nobody heard. | Still shows | 6 stories fail. |

The first was taken out for those stories and for its cost, which was the wrong way round. The fix is both together, and the row for `kb4`.
For that one, waiting for both backups would stop an edge for as long as one is dead. A doubt would add nothing: the edge's old links have drained, so all that it may lack has ended.

## What it did to the tests

Most runs of chaos are shorter than the minute, so a blind edge would admit nothing in them, and no merge would meet a new admit. The rig therefore sends the first Reserve of an id to a blind edge as that of a lost session, with a revision
(`rig/blind.go`), which keeps the stories' timing. Those that admit an ended id again name a revision themselves. Those about new admits wait the minute out, as do the final filling of every link and the tests on real processes,
where a rejection within it would pass for proof that nothing is overbooked. The first build logged after a close record when a put-back was declared during a stop, which 2 of some 300 seeds showed.

`rig/lost_releases_test.go` shows the bug and where no minute is paid. `kb3` needs a new id admitted within 15 s, so `verify/known/cases` has one in its place that repeats the Reserves through the whole minute.

## What a tester of the change found

- `fence end --keep-restored` made restored entries ordinary, so the repeat of a released one's Reserve was confirmed 8 s after its Release (`keep-restored-lifts-the-dead-minute.py`). The refusal now goes by whether the entry's revision is older than the incarnation.
- Nothing showed the minute to an operator. `headroom status EDGE` now does.
- The fifth release's Go client names no revision, so it cannot regain a lost session within the minute (`old-sessions-end-in-the-blind-minute.py`). Its Reserve is the very bytes of a delayed first one, so the edge cannot let one through and not the other.
  A session that no backup had, with under a minute left, is lost until its caller is upgraded. We keep the fix, since the owner ranks a wrong answer above that cost.

## What is left

- A restored reservation whose Release was lost reads as `unconfirmed`, and an Extend or a Reserve that names its revision carries it on. By the two histories above, refusing those drops live sessions.
- An old image of an untrusted disk, with nothing since that any other node heard of, passes for a power loss. Declare it with `put-back`.
- A replaced machine that runs on, cut off, can release an id after the minute has begun, and the new one then admits it too soon. The new one hears the same as if the old had died and the id were new.
  So it would have to refuse new ids for the whole doubt, or a cut-off edge refuse releases (`TestKnownIssueAReplacementAdmitsAnIDThatItsCutOffOriginalHasJustReleased`).
- A lost session that names no revision waits for the minute. The fifth release's client tries every 2 s, so it survives if it has longer left than that.
  We weighed letting a Reserve through once an Extend of its id has been told `data_loss`. But late copies of a released reservation's Extend and Reserve are the same two requests to the same disks,
  and that release promised the dead minute too (`TestKnownIssueALostSessionThatNamesNoRevisionWaitsForTheMinute`).
- An edge that first starts from a folder that `cert issue` made waits for the minute, although it has never run. Stewards and backups that have never heard of it do not show that: so would new stewards and wiped backups of an edge that was cut off.
  Each backup would have to prove that it has been one, on one disk, since the edge was added, and that was not built. The folder that `init` or `apply` made pays nothing (`TestKnownIssueAnEdgeThatFirstStartsFromAnIssuedFolderWaitsForTheMinute`).

## What else it showed

The minute hid a planted bug, a copy's tombstones that are not restored, so its story now repeats the Reserve with a revision too.
In one run of the independent check's `disks` trial every answer was right, and it exits with 3: its targets for false rejects and for the first admit after a lost disk make no allowance for the minute.
