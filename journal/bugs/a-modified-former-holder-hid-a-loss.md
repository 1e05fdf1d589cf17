# A modified former holder hid that its successor was lost

**Found** during [another fix](endings-at-the-wrong-stamp.md), in the simulator.

**How it showed.** A disk was lost with a release and a new admit of one id. The restored former holder was modified. The successor's renewal then gave `not_found`, although it had not ended.

**Cause.** An edge in doubt gave `data_loss` only for a revision that was later than the live entry's. A Modify takes the former holder's revision past its successor's.

**Fix** (`mayNameSuccessor` in `edge/revision.go`). An earlier revision gives `not_found` only if the edge has seen that reservation end, or this incarnation has ended the id. Those are the rules for an id that is not live.

**Test.** `TestALostSuccessorIsNotToldThatItHasEndedWhenAFormerHolderIsModified` fails without the fix.

**Cost.** A former holder of which the edge knows nothing gets `data_loss` while its successor is live, where it got `not_found`. Its regain is refused, and a Go session then ends only at its expiry.

**A wrong guess.** Without the second condition, a former holder that a regain had evicted got `data_loss` too. An existing test caught that.

**What is left.** The former holder still keeps the id (`TestKnownIssueARestoredFormerHolderThatRenewsKeepsTheIDFromItsSuccessor`).
