# A second reading of the rebuild's tests

## The problem

[Continue or break](continue-or-break.md) replaced recovery, and its authors changed the tests that judge it. Of the 1,836 tests at 36f29d99, 352 names were gone at 1d3cef53.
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
8e123675 had mended that meanwhile. With it undone, seed 12 alone of 300 fails, on trusted and on untrusted machines. With it, all 600 runs pass.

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

The simulator's checker is stricter on the whole, since it holds a restored log to an exact record. At 1d3cef53 it had four gaps.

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

## What was not read

- The bodies of most deleted tests, nearly all of which were about merging, regains and allowances. They were judged by name and by their authors' reasons. Eight whose names suggested a living mechanism were opened, and six of those came back in some form, so there may be more.
- Most stories that replace others under new names. Seven were read.
- The Spin sources and their bounds. Only the models' README was read, and no search was run.
- The list of planted bugs, and most of chaos outside `assumptions.go` and `reissue.go`.
- The checker's `check.go`, `history.go`, `paths.go` and `revisions.go`, and its new tests.
- Eighteen of the thirty cases, and the original of `lost-tail-is-undone-whole`. No case was run.
- The audit's verdicts, which had not changed yet.
- Tables outside functions, and nearly all else that came after 1d3cef53.
