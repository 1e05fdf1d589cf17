# A second reading of the rebuild's tests

## The problem

[Continue or break](continue-or-break.md) replaced recovery, and its authors changed the tests that judge it. Of the 1,836 tests at 36f29d99, 352 names were gone at 601437e7.
A test may go only with its mechanism or its bug, and a replacement must be as strict as the new rules allow. A model that wrote none of the changes checked that, so the verdicts are model-labelled.

The authors' lists were one source. The other was a comparison of every function in the test files with its namesake, wherever in its package that had moved. It showed 335 that differ.

## The changes that their authors doubted

| Change | Verdict |
| --- | --- |
| The edge's random test lets use exceed a class limit. | **The old demand was wrong, and the new one too loose.** In seed 3 a change of classes puts 282 Mbps under a limit of 270, and ends nothing. But the excuse was the edge's own figure, a mere reroute renewed it, and use could climb back to it. It now comes from the listing before the change, and only falls. All eight seeds pass. |
| A put-back, a raised `max_ttl` and a second refounding fence an edge again. The test was deleted. | **No rule calls for that.** It overbooks nothing, but is a regression. The story is back as `TestKnownIssueARaiseThatNoSnapshotLostReopensADeclaredDoubt`, with a control. |
| Three limits on a start rose, from 60 ms to 90 twice, and from 45 to 65. | **Warranted.** A start now commits a number, and checks in at home first. On five seeds the times went from 54-55 ms to 79-89, from 50-54 to 73-85, and from 26-43 to 46-59. The limits leave about as little room as before, and none for the timer of 100 ms. |
| A `fence end` that a refounding overtakes must be repeated. | **Warranted**, since an order names its fences. By the code, the command then reports that the fences have ended, and does not mention the new one. That was not run. |
| Two stories of a cut-off clone run only on untrusted machines. | **Warranted**, since such a clone makes `trust_disk` a false word and no node answers it. But 36f29d99 was safe there. `TestKnownIssueATrustedCloneThatWasCutOffFoundsAnAddedStewardAgain` now shows the loss for one of them. |
| The judge lets a release that a lost tail undid read as confirmed. | **Warranted.** Restored reservations are ordinary. The disk must still have been lost within the same bound, and each case is still counted. |
| Chaos's operator gives steward machines new folders. | **Recovery does not call for it.** It is the price of [believing no single edge](an-edges-key.md), and the manual has the step. It comes only after the faults, so it excuses only a wait. The fault model names just `attest` and `refound`. |
| Chaos leaves no member dark for good before a founding is over. | **Sound**, and no weaker than 36f29d99, which had no such ending. It is an exception to the fault model's first row, which did not state it. |
| No case replaces a trusted drive's dropping of its last sync. | **Warranted.** One sync gives that up by design. `TestKnownIssueATrustedDriveThatDropsASyncUnheardForgets` keeps it in view, in the simulator only. |
| Spin lost `NO_OWN_FENCE`, `NO_POWER_OFF` and `NO_CHECK_IN_BEFORE_END`. | **A real loss**, since `fence end` stays, and the code keeps an order across a break where the models drop it. `TestAnOrderThatNoStewardHasHeardEndsNoFenceOfALaterBreak` now tries one such history, and fails if the ledger ignores the names. No search replaces them. |

### A story that failed on one seed in a hundred

`TestAnApplyThatNoEdgeSavedOutlastsTheReturnOfAClonesOriginal` gave `outlasts` on seed 12. The checker was wrong: it skipped a rival lone member's ledger when only the term had moved, and so held an edge to the loser's books.
17e2d41d had mended that meanwhile. With it undone, seed 12 alone of 300 fails, on trusted and on untrusted machines. With it, all 600 runs pass.

A second story of twins was said to fail as often, but was not named. The stories of `lone_member_test.go`, and about ten more of clones, pass on 150 seeds each.

## What no list had, or had under the wrong reason

| Change | Verdict |
| --- | --- |
| `FuzzEdgeLog` went with the old format's file. | Restored on the new format. 5,700 inputs found nothing, which is few. |
| The tests of what an edge reports about a lagging backup went with the allowances. | The reports stay, and no test of the core read them. Restored in `edge/lag_test.go`; both fail if the report is emptied. |
| `TestAnEdgeLeavesTheCopiesOnItsDiskTheirClaims` went with them too. | The claims stay. Restored unchanged. |
| `TestAReservationThatEndedBeforeALossIsNotRegained` went with the regains. | A Reserve may still name a revision. Restored, with `data_loss` for `not_found`. |
| `TestADeclarationStandsAtEveryMomentOfTakingOverAClosedCopy` stepped by 2 ms, and not by 0.5. | Restored. It passes, in 8 s. |
| The random test ignored `unconfirmed` altogether. | It now does so only during an overdraft. A first try asked the edge's count of overdrawn links, and failed on four seeds: that count leaves out class limits, so it can be zero while renewals cannot be confirmed. |
| `TestProtocolIsPure` lets `codec` import `sync`. | Accepted. It is one import in one package, for a cache of layouts. |
| `TestFollows` lost its row on feature versions. | Accepted. `TestANodeTakesNoPlanOfLaterFeatures` has it. |

The other changed functions follow a rule or a renaming, or are stricter.

## The checkers, the guarantees and the cases

The simulator's checker is stricter on the whole, since it holds a restored log to an exact record. At 601437e7 it had four gaps.

- An `unconfirmed` reservation might read as live after its expiry, which only the old restored kind needed.
- An Extend or Modify might succeed with a revision from the tail, once no fence stood.
- After a break, the checks of answers excuse `data_loss` for an unknown id, and `CATCHING_UP` for a repeat, for the rest of the incarnation.
- In a page of older events, a missing Modify passes for a dropped renewal.

With the first two closed, 120 chaos seeds pass.

Chaos no longer puts a trusted disk back across a reboot when only the backups have heard past it. That is warranted, since a start waits only 2 s for them, and it now does so when home has.

The five promises are unchanged. The fault model says that nobody has to act after ordinary faults, which does not hold during a founding. Its row on a cloned lone member spoke only of the original, where a trusted clone can now grant twice too.

Of the cases on real processes, three ask less than their originals, each by a stated rule: `partial-copy-is-never-taken`, `lost-tail-is-undone-whole` and `restored-holder-spares-its-successor`.
`kh9-small-backup-on-larger-disks` has disks of 3 GiB where 2 sufficed, which is the cost of room for two copies.
Eight more were compared and are as strict, but for a variant of 11 minutes that has no counterpart.

## Giving way

| Change | Verdict |
| --- | --- |
| The checker's `mayWait` lets a stranded reservation of any class but the last be extended on a link that is down. | **Wider than the guarantee**, which allows that only while lesser classes give way. Only stories hold the rest, such as `TestNobodyGivesWayForWhatAnotherLinkWouldStrandAnyway`. |
| `ExpectRelief` lets a refused session renew once any one excess that binds it has ended. | **Looser than it need be.** Demanding that all have ended passes the stories, and 55 lowered links in chaos. |
| `ExpectRelief` no longer fails a refusal while a lesser class is spared. | **It hides a small inversion.** The old demand passes the stories, but fails for four sessions in those 55. Sessions of 3.9 to 12.5 Mbps were refused while a lesser one never was, and their class would have had 11.6 Mbps to spare. That is within the allowance for rounding, which the manual did not mention. |
| `TestEndingAFenceNeedsTheOperatorsWord` releases the reservation first. | **As strict.** `fence end` drops nothing now, and the test shows that the fence alone still rejects. |
| Two known issues about links changed. | **As strict.** One is now `TestALoweredLinkFitsAlthoughItsOnlyCallerRenews`, with the same limits. The other also demands that the stranded call stays alive. |

## The rest of the deleted tests

The first pass opened eight deleted tests, and six came back. So a second pass read the bodies of all 352 whose names were gone at 36b90d79, beside the names of the present tests and the guarantees.
Most went rightly. But a file was often deleted for its subject, although some of its tests needed no merge or allowance. Nineteen tests came back, in three files of package `edge`, and take about 4 s together.

| File | What it guards |
| --- | --- |
| `holders_test.go` | After a break, a Release ends only the holder that it names, and what has ended stays so through five kinds of start. The first of 32 tails is still known. Three fail if a Release ignores its revision, and one if 31 tails are kept. |
| `beside_fence_test.go` | Raises, changes of channel and moves off a cut link cost no restored session its renewal. A restored channel counts once. |
| `interrupted_test.go` | A new folder waits for the only closed copy through crashes and pauses. Crashes in a cut keep a log within `copy_size`. Copies whose disks were full catch up. |

No bug was planted for the last two files. Three of the nineteen are known issues, since the product failed them. None overbooks.

| `TestKnownIssue` and then | Cause |
| --- | --- |
| `ALostAdmitThatIsReleasedCanBeMadeAgainAfterAMinute` | A Reserve that names a revision asks only whether that lies in a gap. A Release after the break leaves just a tombstone, which the gap outlasts. The new rules allow that by their letter, but 36f29d99 remembered such a Release. |
| `TheLastAdmitOfARestoredLogCanBeMadeAgainAfterItsRelease` | A gap begins in the millisecond of the log's last record, so a quiet edge's last admit passes for lost. The rules say that its `data_loss` is final. `restored-holder-spares-its-successor` had avoided this with one more admit, and two ported tests now do the same. |
| `ARunningEdgeThatBreaksTakesOneLongStep` | After a `put-back` of a running edge with 40,000 reservations, the step that opens the new run costs 1,360,730, against a budget of 250,000. The deleted test allowed a quarter of the budget. The present test of budgets leaves starts out, but this node's replicas are running. |

These old demands were not brought back.

| Demand | Verdict |
| --- | --- |
| Restored sessions that cannot renew keep no room from those that move. | The port failed. **Warranted**, since restored reservations count against the new quota. |
| A lost successor's Release also ends the restored former holder. | The port failed. **Warranted**, since the former's Release was in the tail. |
| A draining backup erases the only copy once `fence end` has emptied the book. | The port, which released everything, failed. **Warranted**, since that command drops nothing. The copy stays until its node is retired. |
| The first loss is remembered through any number of later ones. | It fails after 40 more. The manual states the limit of 32. |
| A waiting edge says that a backup's disk fails to read. | **No rule calls for that loss**, which its author listed. Only the backup's log now gives the cause. |

## The audit

It is stricter on the whole. Two documented limits and the excuse for a late doubt are gone. It now checks that a tail is cut at one point, that events outlast a disk, that starts wait for home and backups, and how each process exits.

| Change | Verdict |
| --- | --- |
| A restored reservation may read as confirmed, a tail's Release may be undone, and a new id is timed only from the end of a fence that left no room. | **Warranted.** Whatever is confirmed must still fit beside the fence. |
| `refusals` became `overdrafts`. | **As strict.** The order is now taken, and the reservation must stay unconfirmed through it and a crash. |
| A trusted disk's zeroed tail gave way to a copy over its files. | **Warranted** by the one sync. |
| A needless `unconfirmed` was a wrong answer, and is now a miss of time. | **Weaker than it need be.** An edge that never confirms again gives "SLOW: every answer was right". After a refounding it is excused for the whole fence and not for 2 s, on every link. |
| While a fence stands, `unconfirmed` is excused on every link but `wide`, and there too once a fault has broken several edges at once. | **Wider than the rules**, which excuse only an overdraft. The example "unconfirmed once renewed" has no counterpart. |

## The simulator's checker, up to 4630e507

| Change | Verdict |
| --- | --- |
| A request that waited may have met any quota that its edge showed meanwhile. An `unavailable` or invalid answer keeps no version of a record. | **Sound.** |
| The first class never gives way, and the four gaps above are closed. | **Stricter.** |
| A page of older events is checked by its sequences. | **Looser than it need be.** Only gaps within a page are judged, so an admit that is skipped between the cursor and the page's first event passes. That holds only in runs with few events. `edge/archive_test.go` demands every record. |
| Kept traffic stops counting once another incarnation takes its id up. | **Right in kind, but wide.** It goes by the id alone, and a request that is then refused is enough. The test of fit against quota is unaffected. |
| A class limit that is missing from its link's books, or whose quota has just been fenced, covers a need. | **Slightly wider**, since the first was so only before the limit's first commit. The link's own quota is still checked. |

## The remaining cases

Each of these was read beside its original: the two of `attest`, the two of refills, the two of dark copies, `fence-end-*`, `late-fence-end-*`, `given-up-*`, `new-disk-*`, `unfit-keep-*`, `restored-sessions-*`, `trusted-disk-*`, `lost-tail-*`, `old-closed-*`, `follower-*`, `kept-*`, and the five that were edited.
None is weaker than the rules allow, but for the added admit above. `lost-tail-is-undone-whole` rightly asks less. Several dropped a variant: a reroute by `apply`, and a lost disk or dark backups for the long wait.

## What was not read

- Most helpers of the deleted tests, and the bodies of most stories in `rig` that replace others. Those were matched by name and by their authors' lists. So were the replacements in `wal`, `cli`, `serve` and `client`.
- The Spin sources and their bounds. Only the models' README was read, and no search was run.
- The list of planted bugs, and most of chaos outside `assumptions.go` and `reissue.go`.
- The checker's `check.go`, `history.go`, `paths.go`, `revisions.go` and `tail.go`, but for some of their latest changes, and most of its new tests.
- The audit's `traffic` and `history`, the bodies of its deleted `minute.go` and of that file's tests, and all of it that did not change. No trial was run.
- The rigs that the cases share. No case was run.
- Tables outside functions, and tests that changed under their own names after 601437e7.
