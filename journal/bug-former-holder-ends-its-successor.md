# In doubt, a former holder's Release ended the reservation that came after it

**Found by** a model tester of the core: `former-holder-releases-successor.py` and `former-holder-blocks-regain.py`. A Release that names a [revision](revisions.md) must leave the id's next holder alone, and in two cases it did not.

**The successor was restored.** An edge in doubt takes a later revision than its own entry's for a holder that it has lost, and lets its Release end that entry. A revision runs ahead of the clock at over 238 changes a second, with no bound.
After 30,000 quick changes, the former holder's was two minutes ahead, and so looked later than its successor's. An id now stays dead until the clock has passed its last revision, for at most `max_ttl` more than its minute.
Refusing changes that run far ahead was the other choice, but it would fail a caller that has done nothing wrong.

**The successor was waiting to be regained.** The Release of an id that is not live ignored its revision, and left an ending for every holder of the id. The successor's regain then gave `not_found`, with 295 s left.
The first fix spared the successor only if [the log had seen the named revision end](bug-power-loss-revives-a-session.md). A model tester of that change broke it with a former holder that had merely expired (`expired-holder-blocks-regain.py`).
Working out which holder is the later one was the wrong question. Such a Release now leaves an ending for the reservation that it names, under the id and the revision's high bits, and a tombstone of the kind that a regain may pass.
Regains and merges both look for that ending, so it also holds if the edge knows neither holder.

**Cost.** After that Release the id still reads as `data_loss`, where it read `not_found`. That is the truth, since another holder may be lost.

**Still open.** A third tester found the same for a former holder that is restored and still live (`release-again-ends-lost-successor.py`), whose own first Release was lost. Its second ends the whole id, so the lost successor cannot be regained, and a late copy's entry for it is dropped.
No fix was tried. It should end only that holder too, but the tombstone of a live entry is made again from its event at each replay, so that needs a new kind of record. `TestKnownIssueTheReleaseOfARestoredFormerHolderEndsItsLostSuccessor` shows it.

**Tests.** `TestAReleaseInDoubtEndsOnlyTheLostHolderThatItNames`, `TestAFormerHolderWhoseRevisionRanAheadReleasesNoSuccessor` and `TestAFormerHoldersReleaseLetsItsSuccessorBeRegained`, in `internal/core/edge`.
