# A successor was told that it had ended once its late copy was read

**Found by** a model tester, on real processes (`successor-told-ended.py`).

**How it showed.** Only one backup heard that an id was released and admitted again. After a lost disk the restored former holder was modified. The successor's Extend gave `data_loss`, and `not_found` once that backup's copy was read.

**Cause.** The former holder wins the merge, and the successor leaves no trace. The log then covered the successor's admit and lacked it, which [counted as an end](bug-a-modified-former-holder-hid-a-loss.md).

**Fix** (`mayNameSuccessor` in `edge/revision.go`). A revision dates its admit. One that was admitted after the live entry is taken to have ended only if it has an ending of its own, or this incarnation has ended the id.

**Test.** `TestASuccessorInALateCopyIsNotToldThatItHasEndedWhenAFormerHolderIsModified` fails without it.

**Cost.** While the doubt lasts and the id is live, such a successor gets `data_loss` even if the late copy has its release. So may a former holder that was modified over 2.4 hours after its admit.

**What is left.** The former holder still keeps the id. If it was modified over 2.4 hours after its admit, its revision dates that admit too late, and a successor from before that date is still told `not_found` (`TestKnownIssueASuccessorIsToldThatItHasEndedWhenAnOldFormerHolderIsModified`).
So is any successor that regains once the modified former holder has lapsed, since only a live entry shows that the id had another holder (`TestKnownIssueASuccessorIsToldThatItHasEndedWhenAModifiedFormerHolderLapses`). A model tester showed that on real processes (`successor-ended-by-former-holders-lapse.py`), and no fix has been tried.
