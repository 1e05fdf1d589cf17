# A held Modify landed after a later one that a session had confirmed

**Found by** a model tester of the clients, with `outdated-success-cancels-shut-out.py`.

**How it showed.** An operator had changed a session's rate. The owner's move to path b read the new revision, and was held up in a proxy. Its next call, for path a, was confirmed. The move landed 12 s later, and link a was given away.

**Cause.** The second call began from the session's older revision. One attempt went unanswered and the next was `outdated`, which passes for success although no revision has moved. The session then dropped its shut-out.

**Fix** (`client/renewer.go`). A call begins from the revision of the Modify that is still open, so its success leaves that revision behind. And only a later revision ends the need for a shut-out.
Sending again after every `outdated` would apply a Modify twice whenever its answer was lost.

**Test.** `TestAHeldModifyDoesNotLandAfterALaterOneForTheTermsThatStand` failed before, and the script holds.

**What is left.** If the owner names revisions itself, in either call, the second can still be confirmed in this way. The shut-out then follows at once, so the first can land only in between.
