# A held Modify landed after a later one that a session had confirmed

**Found by** a model tester of the clients, with `outdated-success-cancels-shut-out.py`.

**How it showed.** An operator had changed a session's rate. The owner's move to path b read the new revision, and was held up in a proxy. Its next call, for path a, was confirmed. The move landed 12 s later, and link a was given away.

**Cause.** The second call began from the session's older revision. One attempt went unanswered and the next was `outdated`, which passes for success although no revision has moved. The session then dropped its shut-out.

**Fix** (`client/renewer.go`). A call begins from the revision of the Modify that is still open, so its success leaves that revision behind. And only a later revision ends the need for a shut-out.
Sending again after every `outdated` would apply a Modify twice whenever its answer was lost.

**Test.** `TestAHeldModifyDoesNotLandAfterALaterOneForTheTermsThatStand` failed before, and the script holds.

## When the owner names revisions

If the owner named a revision in either call, the second could still be confirmed in this way, and the first could land before the shut-out. A model showed that on real processes.

**Fix** (`client/confirm.go`). If an answer shows a revision at which an earlier Modify is open, the session sends the owner's request again from there, before it confirms anything.
A plain shut-out would not do, since the earlier Modify could win, and its terms would then pass for the answer.

**Test.** `TestAHeldModifyDoesNotLandAfterALaterOneWhenTheOwnerNamesRevisions` fails without it.

**Cost.** One more call in that case, which gives `Aborted` if the earlier Modify lands first.
