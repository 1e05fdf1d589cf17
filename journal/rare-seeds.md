# The seeds that failed once in thousands

Chaos found each, and a model traced it. A seed replays only on its own commit, so each has a scripted story in `internal/lab/sim/rig`.

| Seed, at f3e7481d | Check | At fault | Outcome |
| --- | --- | --- | --- |
| 91056362 | `wrong-way` | The steward | [Fixed](bugs/a-clean-restart-lost-the-choice-of-who-gives-way.md). |
| 7101769 | `wrong-way` | The steward | A new leader chose afresh, which [had been fixed](bugs/sessions-gave-way-in-vain.md) for feature version 7. |
| 91004072 | `over-limit` | The checker | Corrected. |
| 91051756, and 92007913 at bd2e473b | `usurper` | The checker | Corrected. |
| 91054622 | `revived` | A known issue | Chaos now avoids it, as it meant to. |
| 91003690 | `stuck` | A known issue, newly listed | Chaos can still meet it. |
| 94003063, at d909c5f7 | `stuck` | A known issue, newly listed | Chaos can still meet it. |
| 830211 and 910106 at dbdde4cb, and 98002328 at 04e7b5e8 | `stuck` | `refound` | [Fixed](bugs/a-refounding-through-a-later-machine-reached-nobody.md). Its story is in `verify/e2e`, since the fault was the command's. |
| 98005066 at ad493ae0, and 98017352 at ca7b575f | `stuck` | `refound`, and then the simulated operator | The same fix, where the last machine was being removed. |
| 98023003, at 361ae47d | `stuck` | [A known issue](bugs/a-put-back-across-a-change-of-nodes-hangs.md) | Two of three edges went back to before the last machine was retired. Chaos can still meet it. |
| 111000940, at f163c771 | `stuck` | [A known issue, newly listed](bugs/old-nodes-believe-no-later-machine.md) | Both edges and the only old machine went back to before three machines were added, and those still led. Chaos can still meet it. |
| 111041567, at f163c771 | `stuck` | [A known issue, newly listed](bugs/old-nodes-believe-no-later-machine.md) | The first machine of one edge went back to before the second, and missed every refounding. Chaos can still meet it. |
| 111003833, at f163c771 | `stuck` | [A known issue, newly listed](bugs/old-nodes-believe-no-later-machine.md) | The first machine of one edge lost its disk, and kept its folder's plan. Chaos can still meet it. |

A second reader accepted the two corrections, and the narrower put-back beside a clone, which is outside the guarantees.

## A removed link's limit

After a break, a reservation counts for the old incarnation, and again once the new one confirms it. An edge confirms it only if both fit. Removing a link drops its limits, so the edge then goes by the link's quota alone, while the checker kept the last limits.
On a removed link it now leaves out of a class's sum only what a break restored, at no higher rate. All else is held to the last limits, and everything to the capacity.

`TestRemovingALinkConfirmsWhatOnlyItsLimitHeldBack` failed with the old check. `TestAdmitsOnARemovedLinkAreHeldToItsLastLimit` shows what is still caught.

## A sender with no authority

A replaced machine missed the plan that removed the steward machines. Its home's new leader was an edge, whose word it must drop, since [an edge's key may be stolen](an-edges-key.md). The checker had it stop at that word. It now demands that only of a sender with authority in the receiver's plan. The fence covers such a machine, and that is still checked at every step.

The tests are `TestAnOriginalThatMissedTheLastMachinesRemovalStaysFenced` and `TestAnEdgeMustHeedOnlyASenderWithAuthority`.

## A put-back beside a clone

Chaos puts a trusted disk back across a reboot only if home has heard past the image. Home was a lone member, cloned at 0.524 s. Only its original heard of the `Release`, at 0.624 s, and the clone answered the start. No node that the edge heeded knew better. Chaos now asks the clone's ledger too.

The tests are `TestKnownIssueATrustedDiskThatIsPutBackBesideItsHomesCloneRevivesAnID` and `TestWhatOnlyALoneMembersOriginalHeardCatchesNoPutBack`.

## A steward that has begun to shrink

A plan left two hosts, and the leader proposed to remove the third member just as the other of the two was cut off. The next plan had three hosts again, and chaos then left that other dark. Both survivors held the removal, which may have been committed, and [commits only once most of those who stay have it](../internal/core/replica/repair.go). A pair needs both members, so the steward waited.
Chaos counts the fewest voters that a steward has had. Counting the fewest hosts of any plan too would avoid this, but a second reader took that out: it also spared stewards that had never begun to shrink.

The test is `TestKnownIssueAStewardThatHasBegunToShrinkToAPairNeedsBoth`.

## Breaks under a second apart

An incarnation is named by a time, 0.5 to 1 s after the last one's at least. A cluster of one broke 177 times in 64 s, so its names ran over a minute ahead, and it doubts until `max_ttl` after the last.
Going by the clock would end the doubt early if the clock had been set back, and such a cluster has no peer to tell the two apart. So it waits in both.

This has [since been fixed](bugs/quick-breaks-ran-ahead-of-the-clock.md).

## The sweep before 0.9.0

Fresh seeds from 700000000 up ran on each new build: every seed with pairs, and a third or a quarter of the rest.

| Commit | With pairs | Without | Failed |
| --- | --- | --- | --- |
| be2a78f5 | 2,948 | 3,192 | 2 |
| 09b3380d | 2,122 | 2,287 | 0 |
| 9dbb032e | 1,250 | 1,357 | 0 |
| 8c729667 | 3,068 | 3,306 | 3 |
| 4c210a66 | 2,207 | 2,351 | 2 |
| d7f650d9 | 864 | 690 | 0 |
| 7df2e221 | 995 | 800 | 0 |
| 88f8ac36 | 2,377 | 1,915 | 0 |
| 0d1f05f0 | 2,424 | 1,938 | 4 |
| 4531f34a | 1,198 | 951 | 3 |
| 7c5814a3 | 1,087 | 874 | 1 |
| ea42d76b | 635 | 511 | 0 |
| 17cbba1d | 1,020 | 819 | 0 |
| All | 22,195 | 20,991 | 15 |

| Seeds | At fault | Outcome |
| --- | --- | --- |
| 700103503, 700200159 | Home | [Fixed](bugs/home-had-not-numbered-the-run.md) |
| 701004475 | The edge | [Fixed](bugs/a-muted-leader-panicked-in-its-stop.md) |
| 701500935 | A pair's start | [Open](bugs/a-replaced-half-broke-its-pair.md). Chaos can still meet it. |
| 701703859 | Chaos, which went past [a limit](bugs/a-snapshot-from-before-trust-was-withdrawn.md) | Chaos can still meet it. |
| 700603514 | The simulated disk | [Corrected](bugs/a-simulated-snapshot-dropped-a-declaration.md) |
| 700600659, 700601583 | The last test of a seed | [Corrected](bugs/a-full-link-was-called-leaked.md) |
| 700900747, 701500855, 701501995, 701602627, 701701534, 701702199, 701802926 | The checker | Corrected: [1](bugs/a-deposed-leader-passed-for-paired.md), [2](bugs/two-breaks-that-were-called-needless.md), [3](bugs/a-fast-clocks-deadline-was-read-as-true.md), [4](bugs/a-late-hang-up-parted-a-healed-pair.md), [5](bugs/an-old-copy-was-rightly-passed-over.md), [6](bugs/a-replaced-half-broke-its-pair.md), [7](bugs/an-old-disks-lone-run-ranked-inside-a-copy.md) |

Nearly every failure had a cause of its own, and they came no more slowly at the end. So there are more to find, and most are likely to be the checker's.
The simulator has no certificates, so no seed sends one to a running node.

## The last sweep of 0.9.0

Once the code was frozen, fresh seeds ran at 9d81a7e5, in batches of 5,000 with none left out. Ten batches were planned, and six ran. The output does not say which seeds have pairs, so those were counted with `chaos.HasPairs`.

| First seed | With pairs | Without | Failed |
| --- | --- | --- | --- |
| 800000000 | 1,191 | 3,809 | 0 |
| 800005000 | 1,196 | 3,804 | 1 |
| 800010000 | 1,181 | 3,819 | 0 |
| 800015000 | 1,187 | 3,813 | 0 |
| 800020000 | 1,180 | 3,820 | 0 |
| 800025000 | 1,188 | 3,812 | 1 |
| All | 7,123 | 22,877 | 2 |

A model tester traced both failures, so none is left undiagnosed. Neither is a new bug of the product, and neither the product nor the checker was changed.

| Seed | Check | At fault | On 0.8.0 |
| --- | --- | --- | --- |
| 800009067 | `revived` | A known issue, which the checker means to excuse | It lists the same issue. |
| 800025297 | `over-granted` | Chaos, which went past [a limit](bugs/a-snapshot-from-before-trust-was-withdrawn.md) | No edge goes on alone there. |

**800009067.** An edge took a `Release` at 2.37 s, lost its disk at 2.74 s, and broke. At 3.19 s it went back to an image from 1.79 s, undeclared, along with both of its backups and every member of both stewards. So no node that it asked had heard of the `Release`, and after a refounding its second break passed for a power loss. At 22.88 s it admitted a late copy of the `Reserve`.
That is [an old image that nobody heard past](../docs/known-issues.md#a-disk-that-is-restored-in-place-passes-for-a-power-loss-if-no-node-has-heard-of-what-it-lost). `checkLateCopy` excuses it only if the break that first follows the `Release` passes for a power loss. Here that break was the lost disk's, which the image then undid.

**800025297.** A plan withdrew an edge's `trust_disk` at 0.88 s. At 1.29 s the edge and both steward machines went back, undeclared, to an image from 0.23 s. Its home had no leader, so after 2 s the edge went on alone by the old plan, with the old log's quota. A link of 40,000 kbps then had 41,417 live or in edges' hands, and the run ended there.
That is the story of 701703859, except that the edge was not cut off. Both of its backups were in reach and knew better, but with steward machines [a start cannot ask them without home](going-on-alone.md). The guarantees said that such an edge answers only until a node that knows better is in reach. They now name this exception.

Each seed has a test in `internal/lab/sim/chaos/known_test.go` that replays it and expects its violation. Those are not scripted stories, so a change to the nodes or the faults can make them fail with nothing fixed.

The same tester read [the fix for two halves with one number](bugs/home-had-not-numbered-the-run.md), and found no way for it to lose a call or overbook. In 224 scripted runs, which were not kept, nothing, one half, both halves or home went down just after the tie. All paired again and lost nothing.
One case was only argued. A run that has already checked in never makes way for a tie, so home could refuse it until one of the halves starts again. That needs a lone home that is refounded and then cloned, and another half that takes the same number and dies.

## Two seeds beside a detour

These failed in a sweep of 400 after 0.9.0, on a branch that lacked db8ff690 and 087d6aa0. They pass on later commits, but that proves nothing, since any change can shift what a seed does.
So a model tester built the branch as it was, added one of those commits at a time, and compared the traces.

| Seed | Check | As it was | With db8ff690 | With 087d6aa0 too |
| --- | --- | --- | --- | --- |
| 862000053 | `overbooked` | Fails | Passes, with the same trace until 7.449 s | Passes |
| 862000037 | `leaked` | Fails | Fails | Passes, with the same trace until 50.56 s |

Both were bugs of the product, and both are fixed.

**862000053.** An edge had 90,000 kbps to move onto a link of 90,000. It moved half, and asked for the other 45,000. Its quota was 1 kbps short of that, and it gave most of the slack back.
The steward kept room only for what had not been asked for, so it dealt that slack to two other edges, and lifted their bar at 7.449 s. The break of another edge played no part that we could see. Now a steward keeps what a move has asked for until the move holds it.

**862000037.** An edge broke at 50.4 s. A link's state had last been declared 11 s earlier, and the edge's fence was still counted on both routes of a protected path. That kept 13,831 kbps of a link beyond the fence on the link itself. Now a fence follows a protect list only if its edge may have missed the change.

The first guess was that `ExpectRoomBesideFences` should allow for the room that a fence keeps on a detour. That would have excused this bug, so the check is unchanged. It could still fail wrongly if a detour or a declaration were fresh at the break, which we have not seen.

## The sweep after the fixes of losses

Six of 10,000 fresh seeds failed, all as `needless-break` in a pair. None showed a loss or an overbooking before it stopped. The checker had excused such breaks beside a replaced half until 997d6f16, so the earlier sweeps could not see five of them.

| Seeds | Build | Failed |
| --- | --- | --- |
| 5,000 from 270110000 | ff8d4eb8 | 5 |
| 5,000 from 270115000 | fe160de6 | 1 |

| Seed | Cause | State |
| --- | --- | --- |
| 270113663 | A leader that gave up a pairing named an unsynced frame to its home, and so broke after a power loss. 04d3baab had caused that. | Fixed in 66d16425 |
| 270110503, 270115035 | A replaced half with an empty disk agreed to a start in its successor's name. The starting half had heard the successor's whole log 10 ms before. 852000295 is of this kind. | [Fixed](holding-a-break-up.md) |
| 270112659, 270112787, 270113515 | A replaced half heard nothing of its successor in time, took a number, and so ended that. It then left the break to the other half. | The same fix |

A rule of seven lines would have had the checker excuse the last three. It was left out, since a running successor should not be evicted at all. For the empty disk, a start could refuse any half's agreement for a while after another process of that name has spoken. That has since been built.

These failed on builds in between:

| Seed | Check | Cause |
| --- | --- | --- |
| 79000185 at 8312d038 | `over-granted` | An edge lost `trust_disk`, and was retired. Its disk then went back to before that, and it reached nobody. That is the [stated limit](bugs/a-snapshot-from-before-trust-was-withdrawn.md), which chaos still does not steer around. |
| 98 with tiny limits, at 7ec75fdb | `stuck` | Chaos's fault. A rename of a link was committed late, and the last caller went on naming the old link. |
| 117 with tiny limits, at 7ec75fdb | `no-backup` | A refill in pieces of 300 bytes, over a line that reorders, was still going on after 17 s and 1,004 pieces. It seems slow, and not stuck. |
| 187 at 100c7819 | `overbooked` | It was on a detour, before db8ff690, and was not traced. 862000053 had that shape, and db8ff690 fixed it. |

## The sweep after the fixes beside twins

| Seeds | Build | Failed |
| --- | --- | --- |
| 551 with pairs, from 280100000 | With [the rules for twins](holding-a-break-up.md) | 0 |
| 1,500 from 280100000, and 500 with pairs from 280110000 | With the fixes for returned backups, declared halves and old leaders too | 1 |
| 800 with pairs, from 280120000 | With the sounding of home too | 0 |
| 1,500 from 280130000 | 5375632a | 1, [since fixed](bugs/a-refounding-stopped-a-pair-for-good.md) |

**280110655, `worse-log`.** A clone broke while its original still led. The standby had told the clone where its log ended. 1.3 ms later it took one more frame from the original, which began a pairing and held no answer, and the clone's verdict came 2 ms after that. The checker compares with the disk at the verdict.
Nothing was lost. A standby could refuse the frames of a run that it knows to be superseded, but a start that had died with its number would then stop a cut-off pair. [The checker was wrong](trying-held-breaks.md#second-reading), and has been changed.

**5001022** is [still open](trying-room-for-moved-traffic.md). A statement does not say which limits its steward has dropped, and a page of it may lack any line. The edge could only guess, so a fix needs a new field.
