# A second reading of the checkers

A model that wrote none of them read the changes since 9c54c04 to the checkers, the restraints on chaos and the waits. It had about four minutes.
The verdicts rest on reading alone, except where a run is named. No mutation of the product was tried.

## Looser than need be

| Rule | What it lets pass | State |
| --- | --- | --- |
| `namesAnother` | It was meant for `not_found` to a Modify, but also excused `ended`, and any request with a revision. | Tightened. The checker's histories and 300 seeds pass. |
| `excuseDistrusted` | Doubt at any edge that is not serving when its trust is withdrawn, even if a closed log or a boot mark is its proof. | Open. The rig knows which proofs a machine has, so the excuse belongs there. |
| `mayLackReleases` | It is never cleared, so after one lost disk every later minute of that edge is excused. | Open. The rule is new, so nothing that was checked is lost. |
| `ToldUnknown` | "No account" counts for the whole life of the process, whatever the steward says later. | Open. It matters only while the process starts. |
| The audit's `checkRefills` | A baton is not timed at all if one of its edges refuses new ids during the watch. | Open. It could be timed from the last refusal, as `checkRefounded` is. |

## Restraints and excuses that cover a fault of the product

| Restraint or excuse | The fault | Test |
| --- | --- | --- |
| A witness must remember more than any member that is left. | A lagging member is believed, and the link is granted twice. | `TestKnownIssueAMemberThatLagsVouchesForThoseThatArePutBack`, written for this reading. |
| A witness must be in the snapshot's plan, and one node of that plan must stay. | Members grant until an edge that was added since reaches them. | `TestKnownIssueMembersThatArePutBackToBeforeTheirOnlyWitnessWasAddedRewriteTheLedger` |
| After a lone member is cloned, no disk or power is lost and the plan stays. | A node that is wiped or added has no bar against the original. | None. |
| The audit's `limit:lost-release` | A release that no backup had is undone. | `TestKnownIssueAReleaseThatNoBackupHadReadsAsUnconfirmed`, `TestKnownIssueAnOldImageThatNobodyHeardPastAdmitsAReleasedID` |

## Sound

- **A stranded Modify** (`stay.go`). The old rule asked nothing of the rate or the route, and the new one holds both to what the reservation may have had. It drops only the demand that the path be the last choice.
- **The later term between a lone member and its clone.** It needs two machines of one node and one voter, and the stopwatch is checked first.
- **Refounding a clone that its original has outrun.** It needs the clone to show that it lacks entries. That costs a command, and no answer.
- **The waits for order**: leaving edges, delayed messages, and order that is lost while the backups are awaited. Each adds a demand. The last two can give a run a second spell of patience.
- **The lull and `mendAwaitedCopies`.** They restrain only faults that are new.
- **`cutShort` and `ExcusePowerLoss`** excuse less than before. **A damaged plan log** excuses the minute, and no doubt.
- **Events of an earlier incarnation, revisions and `custody`'s two rules** are new demands.
- **The dead minute in the rig, the audit and the e2e tests.** The waits match the promise, and links are pressed with lost sessions meanwhile. The audit also bounds the minute on both sides.
- **`unconfirmed` after a refounding** is excused only until the edge must have heard of it.
- **Planted bugs.** Two are caught under other names, and one by another test and name. Each is still demanded. That suite was not run.

## Not read

The bodies of `custody.go`, `frames.go` and `lines.go`, the audit's traffic, trials and examples, the replaced scripts in `verify/known/cases`, and the replaced tests of the rig, `cli` and `operator`.

## A further reader

Another model read the same changes, and agreed with the above. It found these looser than they need be too, by reading. Only the last has been tightened.

- `mayStay` can take the path from one earlier request and the rate from another.
- `ledgers.go` clears every digest when a rival has a later term, including those of the history that both share.
- The repeated wait for order accepts a loss of order from any cause, and begins its patience again.
- The audit's `findMinutes` extends the minute for a fault that silences any node, related or not. Its `resumed` counts a refusal as recovery.
- The rig's `knownIssue` took any violation but a panic for the bug. It now also fails on `stuck`, which proves nothing.
