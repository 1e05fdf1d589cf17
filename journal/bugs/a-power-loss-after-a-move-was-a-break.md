# A power loss just after a move was a break

**Found by** a model that read the fix for a crash just after a move.

**How it showed.** An edge was stopped cleanly and moved. It lost power just after its first start's verdict, and broke although its disk was trusted.

**Cause.** The start record reopened the log before the folder ceased to be noted as a copy.

**Fix.** A copy of a closed log is as good as the original, so the node binds such a folder first. The host now tells the node when that is synced, and the start record waits for it.
The first idea was to have the log show on which machine its record was written. The order needs no new format.

**Cost.** None as a rule, since the binding runs beside the round trip to home. The start waits for it no longer than for its witnesses, 2 s, so that a replica's stuck log cannot keep the edge down. On a disk that slow the window remains, as it does for an open log that `attest` has vouched for.

**Test.** `TestAPowerLossAtAnyMomentAfterAMoveIsNoBreakOnATrustedDisk`. Two of its four moments broke before.

## If the binding is not saved in time

The window remained on a slow disk, when the binding failed, and after `attest`. To wait for the binding without limit would let a replica's full log keep the edge down.

**Fix.** The host gives each finding against a folder a random number, which it keeps in `origin.json` and draws anew whenever a start finds anything more. The start record names the one that it has weighed.
A later start that is given the same number knows that the folder has stayed since, just as if the note had been removed. A copy of the folder gets a new number, so the record proves nothing there.

**Cost.** One field in the edge's state, from feature version 7. Below that only the order above helps. The simulator's host gives no numbers, so chaos runs do not try this.

**Tests.** `TestAPowerLossBeforeAMoveIsBoundBreaksOnlyIfMoreSpeaksAgainstTheDisk`, which failed before, and `TestAFindingIsNamedAgainOnlyIfNothingNewIsFound`.

**A second reader** saw the second test fail with a fixed number, and kept `origin.json` in a real folder. A power loss in place was no break. A copy of the folder or of its logs, and a restore over it, each were one.
The two planted bugs that follow `stayedUnder` plant the same faults as before.
