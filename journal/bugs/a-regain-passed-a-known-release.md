# A released reservation was regained, although the edge had the release

**Found by** a model tester, on real processes (`regain-passes-a-known-release.py`).

**How it showed.** Only one backup heard that an id was released and admitted again. The disk was lost, and the other backup restored the former holder.

- The former holder was renewed, and its successor was released by its revision. After a power loss the successor's regain was admitted, and evicted the former holder.
- The former holder lapsed as restored, the successor was released by its revision, and then the late copy was read. The former holder's regain was admitted.
- Two incarnations each restored one of the holders, and released the other by its revision. The merge kept one (`fuzz-holders.py`).

**Cause.** A regain that was later than a restored entry never looked at its own ending.
And a copy that had an id live never confirmed that id's ending, since the merge would take the entry, whose end would say more. It does not take one that has been released. For the same reason such a copy never ended the book's entry.

**Fix.** Such a regain gives `not_found` if it has an ending that is not just an overdue one (`edge/change.go`).
An entry with such an ending no longer keeps its history from confirming the id's ending, whichever history is the copy (`edge/histories.go`). The holder that is overdue there is another one, whose last change that history had.
If each history has ended the other's entry, the merge ends the book's.

**Tests.** `TestAReleasedSuccessorDoesNotEvictARestoredFormerHolder`, `TestALateCopyEndsAnOverdueHolderWhoseSuccessorHasBeenReleased` and `TestTwoHistoriesThatEachReleasedTheOthersHolderKeepNeither` fail without it.

**Cost.** One more lookup in a merge for each id that has an ending. No format changes.

**What is left.** A successor that was released before the loss has no ending of its own. If a renewed former holder wins the merge and is restored again, that successor's regain still evicts it (`TestKnownIssueASuccessorThatALateCopyReleasedEvictsARestoredFormerHolder`).
The log cannot tell it from [one that nobody released](a-late-copy-ended-a-hidden-successor.md), so to refuse it would refuse that one too. By reading, the same holds once the doubt has ended and the endings are forgotten.
