# In doubt, a former holder's Release ended the reservation that came after it

**Found by** a model tester of the core: `former-holder-releases-successor.py` and `former-holder-blocks-regain.py`. A Release that names a [revision](../revisions.md) must leave the id's next holder alone, and in two cases it did not.

**The successor was restored.** An edge in doubt takes a later revision than its own entry's for a holder that it has lost, and lets its Release end that entry. A revision runs ahead of the clock at over 238 changes a second, with no bound.
After 30,000 quick changes, the former holder's was two minutes ahead, and so looked later than its successor's. An id now stays dead until the clock has passed its last revision, for at most `max_ttl` more than its minute.
Refusing changes that run far ahead was the other choice, but it would fail a caller that has done nothing wrong.

**The successor was waiting to be regained.** The Release of an id that is not live ignored its revision, and left an ending for every holder of the id. The successor's regain then gave `not_found`, with 295 s left.
The first fix spared the successor only if [the log had seen the named revision end](power-loss-revives-a-session.md). A model tester of that change broke it with a former holder that had merely expired (`expired-holder-blocks-regain.py`).
Working out which holder is the later one was the wrong question. Such a Release now leaves an ending for the reservation that it names, under the id and the revision's high bits, and a tombstone of the kind that a regain may pass.
Regains and merges both look for that ending, so it also holds if the edge knows neither holder.

**Cost.** After that Release the id still reads as `data_loss`, where it read `not_found`. That is the truth, since another holder may be lost.

**The former holder was restored.** A third model tester found the same for one whose own first Release was lost, and which is therefore live again. Its second Release ended the whole id, so the lost successor could not be regained, and a late copy's entry for it was dropped.
It now ends only that holder, and the one that it names if that is a later one. The id's own ending is put at the entry's stamp, which shuts out earlier holders and no later one.
A replay makes the tombstone again from the event, so a new note in the same frame turns it into the kind that a regain may pass. Having the replay infer that from the endings would save the note, but a holder's ending can also mean that it was overdue.
Both kinds of Release had been narrow only once every steward had checked the run in. They now are from the start of the doubt.

**Cost.** An id whose restored reservation is released by its revision reads as `data_loss` for the rest of the doubt, and takes two endings in place of one.
If somebody else releases it so, a session that names no revision reserves it again after the minute, where it was told `not_found`.

**What is left.** A Release with no revision ends whoever has the id, as it would with no loss. A former holder whose session *renews* the restored entry is confirmed, and then has the id: the edge cannot tell it from one that was never released.

**Tests.** `TestAReleaseInDoubtEndsOnlyTheLostHolderThatItNames`, `TestAFormerHolderWhoseRevisionRanAheadReleasesNoSuccessor` and `TestAFormerHoldersReleaseLetsItsSuccessorBeRegained`, in `internal/core/edge`.
For a restored one they are `TestTheReleaseOfARestoredFormerHolderLetsItsLostSuccessorBeRegained` and `TestALateCopyBringsTheSuccessorOfARestoredHolderThatWasReleased`, and on real processes `experiments/cases/restored-holder-spares-its-successor.py`.
