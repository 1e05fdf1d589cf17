# An interrupted `rescue finish` could never be finished

**Found by** a model tester of the operator's tools, by reading, and confirmed on real processes.

**How it showed.** The command was stopped after its last commit and before it had removed `rescue.json`. Every later run said that an edge did not take the rescue token, and advised copying a file that was there already.
The new folder worked, but nothing said so.

**Cause.** A regression from [spending the rescue token](rescue-token-stays-admin.md). The commit ends the only token that the command used. A lost answer to that commit had the same effect within one run.

**Fix.** When its token is refused, the command tries the folder's new admin token. Only that commit makes it valid, so the command then records the plan and finishes, with no second CA.

**Test.** `TestARescueThatIsInterruptedAfterItsCommitCanBeFinished` in `verify/e2e` failed before. It costs nothing.
