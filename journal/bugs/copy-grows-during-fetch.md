# What reached a backup during a fetch was written over unread

**Found by** a model tester of the core, with `copy-grows-during-fetch.py`. It came with 6db2d2c, and no release has it.

**How it showed.** A replacement was started, and the old machine went on for a moment and stopped with status 0. Its last 200 admits were lost,
200 released ids were live, and the edge was fenced. Both backups had had it all, and the close.

**Cause.** A loan keeps the end that the copy had when the fetch began. Receipts meanwhile moved the stream to the copy's new end. When the read was done
the edge cleared the stream, without asking whether it had read up to there. The keeper refuses only a copy that has grown since its last receipt.

**Fix** (`edge/reread.go`). A backup is cleared only if the end that it last reported is not wanted. Otherwise the copy is read again, and inherited if it is now closed.
A start waits for two reads of one copy at most. Then it shelves the copy, checks in, which stops the old machine, and reads the rest.
That replaces the rule by which a restoring edge ignored refusals (receipts-ignored-after-an-offer.md).

**Options set aside, by reasoning.**
- Reading until the copy stands still never ends beside a busy original, which was the bug that froze the loan.
- Reading again only after the check-in loses nothing, but fences an edge whose old machine stopped cleanly.
- Reading again only if two receipts agree still has no bound: an original that admits every few seconds is nearly always quiet.

**Tests.** `TestWhatReachesABackupDuringAFetchIsRestored` and `TestACloseThatReachesABackupDuringAFetchIsInherited`. Both fail as `lost` without the fix.

**Cost.** Beside a machine that still writes, a replacement reads each copy twice before it serves. If that machine stops during the second read,
the edge is fenced, as after any takeover from a live machine, and gets the rest just after its check-in.

## The second read kept a takeover waiting

A model tester of the core saw a takeover at 8 Mbit/s, beside a busy original, not end in 65 s. A copy is not trimmed while it is lent, so the second read was of all that the original had written during the first.

That read is there only to find a close. It is now dropped as soon as a receipt shows that the copy has gone on past its end, and the rest is read after the check-in as before. On real processes, with 40,000 reservations
that are renewed without pause, the original now stops after 16 s, and had not after 90 s; one run of each. `TestATakeoverReadsOnlyOnceBesideAnOriginalThatOutrunsTheLine` fails without it.

## Without that read, a takeover undid releases

**Found by** a model tester of the core, with `takeover-serves-before-its-last-read.py`. The guess above was wrong: the second read was not only for a close. It also brought what the original wrote during the first.

**How it showed.** Behind 2 Mbit/s, the replacement answered `data_loss` for 100 of 100 admits and renewed 100 of 100 released ids, all of which both backups had had for 15 s.
A renewal makes a restored reservation an ordinary one, so the later merge could not end it.

**Cause.** A run served by its book while it knew that a backup held more. Dropping the second read only widened that: it was already so for calls during the second read, and for any copy that comes late.

**Fix** (`edge/behind.go`). While a backup that answers is known to hold more, and until that is merged, the edge answers `unavailable` to whatever rests on earlier incarnations: a Get, Extend, Modify or repeat
of a restored or unknown id, a regain, and a List. Releases, new ids and this incarnation's own reservations go on. A backup that is away, or whose fetch is stuck, holds up nothing.

The first version made callers wait for up to 36 s in the script, which is two whole reads, since the first began while the old machine was still writing. For 10 s after the vouch, a further read of a copy that has grown now begins again: 26 s. One run each.

**Set aside, by reasoning.** Bringing the second read back leaves the hole for calls during it. Fetching only the rest of a copy would shorten the wait most, but needs the keeper to prove that no trim came between, and the edge to keep the frames that it has merged.

**Cost.** Restored reservations cannot be renewed for one read of a copy: after a takeover from a machine that was still writing, and when a late copy holds more. A start is not ready until that read is done:
in the first version it was, and `TestAFetchEndsBesideABusyOriginal` rightly failed. A late copy leaves the edge ready, so that no probe takes it from the callers whom it can serve.

**What is left.** What a backup holds is known only once it has answered, so with a backup away a restored id can be renewed although that backup has its Release.

**Tests.** `TestATakeoverRenewsNothingThatItsLastReadWillEnd` fails without the fix. `TestABackupThatAnswersButGivesNoCopyHoldsUpNoRenewal` guards the way out.

## A crash during the last read

A model tester of that change killed the replacement while it read (`restart-renews-before-last-read.py`). What the backups had offered was only in memory, so the next process answered before their first receipts, and renewed 100 of 100 released ids.
A process that resumes a run in doubt now counts each backup that its log has not read as coming, until that backup answers or for 2 s (`mayHaveBeenBehind`). The cost is that restored ids give `unavailable` for those 2 s if such a backup is away.
`TestATakeoverThatCrashesDuringItsLastReadRenewsNothingThatItWillEnd` shows it. That story takes 81 s where the one without a crash takes 50, so it has a limit of its own.
