# A successor was told that it had ended once its late copy was read

**Found by** a model tester, on real processes (`successor-told-ended.py`).

**How it showed.** Only one backup heard that an id was released and admitted again. After a lost disk the restored former holder was modified. The successor's Extend gave `data_loss`, and `not_found` once that backup's copy was read.

**Cause.** The former holder wins the merge, and the successor leaves no trace. The log then covered the successor's admit and lacked it, which [counted as an end](a-modified-former-holder-hid-a-loss.md).

**Fix** (`mayNameSuccessor` in `edge/revision.go`). A revision dates its admit. One that was admitted after the live entry is taken to have ended only if it has an ending of its own, or this incarnation has ended the id.

**Test.** `TestASuccessorInALateCopyIsNotToldThatItHasEndedWhenAFormerHolderIsModified` fails without it.

**Cost.** While the doubt lasts and the id is live, such a successor gets `data_loss` even if the late copy has its release. So may a former holder that was modified over 2.4 hours after its admit.

**What is left.** The former holder still keeps the id. If it was modified over 2.4 hours after its admit, its revision dates that admit too late, and a successor from before that date is still told `not_found` (`TestKnownIssueASuccessorIsToldThatItHasEndedWhenAnOldFormerHolderIsModified`).
So is any successor that regains once the modified former holder has lapsed, since only a live entry shows that the id had another holder (`TestKnownIssueASuccessorIsToldThatItHasEndedWhenAModifiedFormerHolderLapses`). A model tester showed that on real processes (`successor-ended-by-former-holders-lapse.py`).

## A fix for those two was undone

**Tried.** The merge logged a mark for a loser that was another reservation than the winner, unless the winner's history had its last change or had ended it. A marked reservation counted as lost, and could be regained.

**How it failed.** A model tester showed on real processes that the loser may be the former holder (`mark-revives-a-released-holder.py`). One incarnation had modified it, and the winner's history had its release but not that change.
The mark overruled the release, so the former holder was regained and its successor got `already_exists`. That is worse than the bug.

**Why it was not mended.** A release often shows only in that a log covers the admit and lacks the reservation. The copy that shows it may come before the mark or after it, so every merge would have to weigh every mark against the date of its admit.
A mark has neither the id nor that date, and a revision dates its admit too late after 2.4 hours.

**Test.** `TestAReleasedHolderThatLosesAMergeToItsSuccessorStaysEnded` fails with the marks.
