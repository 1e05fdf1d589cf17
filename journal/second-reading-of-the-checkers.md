# A second reading of the checkers

Two models that wrote none of them read the changes since the fifth release to the simulator's checkers, its restraints and its waits. A third tightened what they found, and read the rest.
A fourth read those changes in turn, and a fifth mended [what that found](#the-reading-of-those-changes). A sixth read [the fifth's work and the last changes](#the-last-reading).
Each test below was seen to fail with the checker as it was, unless its row says otherwise. The audit's rules have an entry of their own.

## What was looser than need be

| Rule | What it let pass | How it stands | Test |
| --- | --- | --- | --- |
| `namesAnother` | `ended`, and any request with a revision. | It excuses only `not_found` to a Modify or an Extend that names another reservation. | `TestARequestTouchesOnlyTheReservationThatItNames` |
| Rival ledgers | A lone member's rival was not read at all unless it led in the later term, and then every digest was cleared. | Their histories part when the original is replaced. Each is held to what they share, to its own entries, and to the rules for a step. Only the later term is booked. | `TestRivalsDifferOnlyAfterTheyPart` |
| `excuseDistrusted` | Doubt at any edge that was not serving when its trust was withdrawn. | It needs a reboot with no closed log, the very plan that withdraws the trust, and no machine of the edge serving. | `TestAWithdrawnTrustExcusesOnlyAnEdgeThatRestsOnIt` |
| `mayLackReleases` | After one lost disk, every later minute of that edge. | It is cleared once the doubt and the minute are over, and every steward and backup has caught up. A later start may show an old minute only until it knows the time. | `TestACauseExcusesTheMinuteOnlyWhileItLasts` |
| `ToldUnknown` | "No account" counted for the life of the process. | It counts until the process has heard of an account. | The same. |
| `mayStay` | The path of one earlier request with the rate of another. | Unanswered requests are applied in turn, and one outcome must have the path, the route and the rate. | `TestAModifyStaysOnlyOnTermsThatItHadTogether` |
| The second wait for order | A loss of order from any cause, with a new spell of patience. | Both waits share one spell. An edge may cease to be ready, or a link be fenced, only if an incarnation has ended. | `TestAnEdgeMustStayInOrderWhileItsBackupsCatchUp` |
| An earlier incarnation's events | They could stop anywhere, even after a mere power loss. | They must then hold all that a confirmed run acknowledged. After a lost disk they are still held only up to their last event, as the manual allows. | `TestAPowerLossTakesNoEvents` |
| Room to renew for a sole sharer | After a first power loss it was tried only at a fill of 20%. | It is tried at 20, 33 and 44%, and the policy's ceiling at every whole percent, rising and falling. The product passed as it was. | `TestSessionsRenewWhateverWasAskedForBefore`, `TestASoleSharerLeavesRoomToRenewAtEveryFillUnderTheBound` |
| `asLostSession` | Every story's first Reserves passed for lost sessions, so none could meet the minute by accident. | It is off unless asked for. Chaos asks, and so do the stories in which it had any effect. | The stories of the minute now run with the default. |
| `knownIssue` | Any violation but a panic passed for the bug. | It also fails on `stuck`. | None. |

Two first attempts asked for too much, and the product was right each time.

- **No loss of order at all.** Two seeds of 1,000 failed. A steward was handing over its lead in one, and taking back a moved member in the other.
- **Every event after a power loss.** A run that has yet to check in everywhere may share its events' numbers with another start from the same log. The edge ends the stream before them, and says `out_of_range`.

## The checks of the copies

| Rule | What it let pass | How it stands |
| --- | --- | --- |
| A receipt | Any point that the machine had ever synced, even before a wipe. | Only what the present process has had on its disk. |
| An edge with no backups | Every later erasure of its copies. | Only of what it had written by then. |
| An order to erase an unreadable copy | The next erasure, however much the copy had gained. | The same. |
| `Owed` | A reservation was owed to no copy once any namesake had been torn down, even one that was only read. | Only if a later incarnation may have changed it. |
| `copyOverNarrowLine` | It drew the edge twice, so it often struck one edge and the backups of another. | It draws once. |

`TestCustodyForgetsItsExcuses` shows the first three, and `TestAnEndedFenceHidesOnlyWhatItsIncarnationChanged` the fourth. `frames.go` is sound.

Two rules stay as they were, since an edge that is cut off cannot learn of a fault for any length of time. A copy that a fault has destroyed still justifies an erasure, and a backup may be shown as caught up if it has ever had a whole copy of that incarnation.

## Tests that were replaced

| Test | Verdict |
| --- | --- |
| `TestAStewardThatIsNewToAnEdgeDoesNotVouchForItsLog` | It had gained a second. It has the release's 5 s again, in which the edge must be ready and admit. |
| `TestAFleetThatIsDeclaredPutBackIsFencedUntilAnOperatorEndsTheDoubt` | It pressed the link only after the minute. It now does so before it too, with lost sessions. |
| `TestARunThatOnlyOneStewardKnowsOfAcknowledgesNoRelease` | It demands `unconfirmed` where the release demanded the opposite, as the guarantees now say. It now also follows the reservation until the steward has answered. |
| `TestACutOffEdgeKeepsAdmittingAndAHealEndsItsRejects` | A trusted disk is allowed twice the release's time, which is the stated cost of its second sync. An untrusted one is held to the old bound. |
| The rig's other stories | They are as strict. Those that name a revision, or outwait the minute, do so to reach the step that they are about. |
| `cli` and `operator` | They are as strict or stricter. The role `operate` may no longer refound. |

## Restraints and excuses that cover a fault of the product

`internal/lab/sim/chaos/assumptions.go` states those that stand. Three concern steward members that are put back or cloned: a member that lags, a witness that was added after the snapshot, and nodes that lose their bars after a lone member is cloned.
While that original runs, most nodes keep their disks. One may be wiped at any moment, and one may be put back before a lull in which it can reach another.
That is still wider than the known issue: a put-back among other faults is not tried then, and nor is a corrupted log or a second clone.

## The reading of those changes

| Rule | What was wrong | How it stands | Test |
| --- | --- | --- | --- |
| The wipe after a lone member's clone | Its delay was drawn from zero on a scale of magnitudes, which gives no number. It came before the clone had started, and a new restraint refused all 439 that were counted. | The delay is 0.1 to 3 s, and the restraint is gone. `between` panics on such a bound, and had no other caller with one. | `TestNodesLoseTheirBarsAfterALoneMemberIsCloned`, `TestASpanFromZeroIsRefused` |
| `loneOriginalRuns` | It forbade every put-back. | See above. | The first of those. |
| Rival ledgers | A false alarm, at seed 1012942. Once the clone had a second voter, the barred original's own entries were held against it. | The fork stays, unless the original leads in a later term. | `TestRivalsDifferOnlyAfterTheyPart` |
| Events after a power loss | All that was acknowledged in a doubt was excused, and so was an earlier change that an unconfirmed run had only read. | Only a change by a run that was never confirmed is. | `TestAPowerLossTakesNoEvents` |
| `restoredAs` | A later incarnation's change excused any terms, even once it was torn down. | A log may still hold that change, so it is still an excuse. But a Release excuses only an id that is missing. | `TestAnEndedFenceHidesOnlyWhatItsIncarnationChanged` |
| `excuseDistrusted` | It excused a clone whose original served, and any later plan. | It has both conditions again. | `TestAWithdrawnTrustExcusesOnlyAnEdgeThatRestsOnIt` |
| `listAll` | It makes an unanswered Reserve count against the callers' room, rightly. But a List that never answered passed. | That is `stuck`. | None. |
| `witnessed` | A copy whose mark its edge had never shown counted as empty, which refused about 3% of the witnesses unseen. | It reads the copy's own frames. | None of its own. |
| Releases and Extends | Chaos never gave them a revision. | Half of them draw one. Each must touch the reservation that it names, and no other. | `TestARequestTouchesOnlyTheReservationThatItNames`, which is new with its rules |

The checker cannot see that every backup has confirmed a run, so it takes that run for unconfirmed until it has checked in everywhere.
A Release that names a revision, of an id that its incarnation has never shown, is held to ending only that reservation. In a doubt, the edge promises no more.

5,500 fresh seeds then ran, 1,200 of them with one steward machine. Those made 598 clones, 199 wipes and 165 put-backs, and none of those faults broke a promise.
Two other seeds failed. Neither is excused or fixed, and both causes are from reading their traces.

| Seed | How it showed | Likely cause |
| --- | --- | --- |
| 33000570 | `unbacked-quota`. A restarted edge freed a reservation 8.5 ms before its true expiry. | Its time was 68 ms ahead, and that of the first peer to answer 108 ms, although both wall clocks were sound. `Clock.Lead` takes one of the two to be accurate. |
| 34026783 | `stuck`. A draining edge ceased to be ready just after a restart of every node. | A lone member renews no horizon for it, so the new leader reclaimed its quota, and it had to check in again. That is [fixed since](bugs/drained-edge-is-not-ready.md). |

## The last reading

A model that wrote none of them read these, and skimmed the other changes to existing tests, to chaos and to the audit since b9110ae. The skim found no other loosened limit, workload or seed.

| Change | Verdict |
| --- | --- |
| acab635e | Every excuse is narrower, but for the fork that stays, which ends a false alarm. It was only read. |
| fce2b73d | Chaos does more. Its new conditions restrain only the new put-back. It was only read. |
| ae92ec22 | A request with no revision is judged as before. But a Release that names a revision, of an id that its incarnation has not shown, stays open in the checker. So `bad-merge` does not judge that id after a further loss. That is not mended. |
| 5069d5b0 | It only adds a test. Its second Release keeps out a session that is both released and live, for which `not_found` is right. |
| 2287c198 | The test of a rival fails both with the bound on the extent taken out, and with it always applied. The planted bug is the same. |
| b6036f1f | The check at each erasure is stricter, and five planted bugs were caught. Copies that stop together need no longer begin again, which is that fix's stated cost. The test of a copy that fits only once watched for 10 s, and has its minute again. It also demands that more room helps. |
| a3bba0e0 | One bound moved by 1 MiB for the new margin, and is as narrow. Two planted bugs were caught. |

`TestStatusNamesTheCopiesThatAreNotUpToDate` fails with `backupProblems` left out, and with only the full backup left unnamed. The edge's report of that backup is tested too.
The tests of stopped copies passed without its report of a backup that is merely behind, so `TestABackupThatHasLongBeenBehindIsReported` is new.

**Seed 8812249** fails at ba05b306 and fce2b73d, as `stuck`: order has not lasted. An earlier reading had blamed the check of events, which plays no part.
A fault delayed an edge's messages by 8.9 s just before the faults ended. Lines keep their order, so its later messages waited too. It seemed in order meanwhile, and then the stewards rightly reclaimed its quota, and it checked in again.

So the rule took a fault for over while it was in force. An edge that such a fault still silences is now held to lasting order only from the end of its silence. It must be ready within the same spell of patience, and every other edge and link is judged as before.
`TestOnlyTheEdgeThatAFaultStillSilencesMayCheckInAgain` shows that. Another model has read the change. It exempts only that edge, for one watch, and still judges the edges that are leaving.

## Sound

- **Refounding a clone that its original has outrun.** It needs the clone to show that it lacks entries. That costs a command, and no answer.
- **The waits for leaving edges and delayed messages.** Each adds a demand. A delayed message is a fault, so patience begins again after the last.
- **The lull and `mendAwaitedCopies`.** They restrain only faults that are new.
- **`cutShort` and `ExcusePowerLoss`** excuse less than before. **A damaged plan log** excuses the minute, and no doubt.
- **Revisions and the two rules for copies** are new demands.
- **The dead minute in the e2e tests.** The waits match the promise, and links are pressed with lost sessions meanwhile.
- **`unconfirmed` after a refounding** is excused only until the edge must have heard of it.
- **Planted bugs.** Two are caught under other names, and one by another test and name. Each is still demanded.

The replaced scripts in `experiments/cases` have [their own second reading](second-reading-of-the-cases.md).
