# A successor was told that it had ended once its late copy was read

**Found by** a model tester, on real processes (`successor-told-ended.py`).

**How it showed.** Only one backup heard that an id was released and admitted again. After a lost disk the restored former holder was modified. The successor's Extend gave `data_loss`, and `not_found` once that backup's copy was read.

**Cause.** The former holder wins the merge, and the successor leaves no trace. The log then covered the successor's admit and lacked it, which [counted as an end](bug-a-modified-former-holder-hid-a-loss.md).

**Fix** (`mayNameSuccessor` in `edge/revision.go`). A revision dates its admit. One that was admitted after the live entry is taken to have ended only if it has an ending of its own, or this incarnation has ended the id.

**Test.** `TestASuccessorInALateCopyIsNotToldThatItHasEndedWhenAFormerHolderIsModified` fails without it.

**Cost.** While the doubt lasts and the id is live, such a successor gets `data_loss` even if the late copy has its release. So may a former holder that was modified over 2.4 hours after its admit.

## It still was, by an old or a lapsed former holder

**Found by** a model tester, on real processes (`successor-ended-by-former-holders-lapse.py`).

**How it showed.** The successor's regain gave `not_found` once the modified former holder had lapsed. So did its Extend, if the former holder was modified over 2.4 hours after its admit.

**Cause.** The first fix guessed from the live entry. A lapse takes that away, and an old revision dates its admit too late.

**Fix** (`edge/displaced.go`). The merge leaves the trace itself. It logs a mark for a loser that is another reservation than the winner, unless the winner's history had seen it or ended it.
A marked reservation counts as lost, so it can be regained once the id is free. The mark is void when the id is ended later, or a history that had the reservation lacks both it and the mark.
The guess stays for logs that have no marks.

**Tests.** `TestASuccessorIsRegainedWhenAModifiedFormerHolderLapses`, `TestARestoredSuccessorIsRegainedWhenALateCopysFormerHolderLapses` and `TestASuccessorIsNotToldThatItHasEndedWhenAnOldFormerHolderIsModified` fail without it.
`TestAHiddenSuccessorThatIsReleasedStaysEnded` fails if the mark outlasts a Release.

**Cost.** A mark is one more ending, in the same format. The loser may be a former holder whose release no copy has, and then gets `data_loss` where it got `not_found`.

**What is left.** The former holder still keeps the id while it lives. If it is released, or is extended and then ends, that ends the id, and the successor gets `not_found` as for any id that the edge has ended.
