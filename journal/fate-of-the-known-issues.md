# What became of the 81 known issues

The README of 36f29d99 listed 81 known issues, with 136 tests that were expected to fail. Recovery was then [rebuilt](continue-or-break.md) to remove their commonest cause.
A model that wrote none of the new code played the old scripted stories on it, and went through the rows in the README's order. That ended 26 rows and changed 21.
A second pass then took up the rows for which no fix had been tried. The tables give the state after both, and [the present list](../docs/known-issues.md) is the result.

| Gone | Changed | Stay |
| --- | --- | --- |
| 32 | 24 | 25 |

Of the 136 tests, 57 were gone or renamed after the rebuild. With 17 new ones, 96 were left, and the second pass left about 90. The aim was about half, and that is missed: most that stay are about clocks, keys, links, or faults outside the model.

- **No fix** means that two histories look the same to every node that can be heard. Most of those arguments are from earlier entries, and were not checked again.
- A name that begins with `…` is a `TestKnownIssue…`. A row that stays names one of its tests, and the present list names all.
- A deleted test shows nothing by itself. So where a test had gone with its mechanism and its trigger could still be staged, the story was written again. Rows 2, 13, 16 and 32 still showed their bugs.

## Lost data and wrong answers

| # | Issue | Fate | Evidence |
| --- | --- | --- | --- |
| 1 | Sessions lapse behind a fence | Changed | Rarer, since `init` demands a choice of `trust_disk`. Worse when it happens: no session on the link renews, where some did. No fix for all of them: the old run may have released each and given its room to another. `…SessionsLapseAfterABreakOnALinkOverHalfFull` |
| 2 | Newcomers and moves take the renewals' room | Changed | Restored reservations count before anything new: `TestNothingIsCalledAdmittedOnAnOverdrawnLink`. A session of the tail can still find the link full. No fix, since the edge does not know of it: `…NewcomersTakeTheRoomOfASessionOfTheTail` |
| 3 | Moves take the room of a path that returns | Gone | Room is no longer set aside by a reckoning of its own. `TestRenewalsComeFirstOnTheLinksThatTheirPathHasMovedTo`. What any two moves can do to each other is row 48. |
| 4 | A trusted disk goes back unheard | Changed | A copy or a changed machine is now [noticed](binding-a-disk.md), and a witness has 2 s, not 250 ms. A dropped sync [no longer is](one-sync.md). No fix: a revert during a cut looks like a power loss. `…ATrustedDiskThatIsPutBackUnheardForgets`, `…ATrustedDriveThatDropsASyncUnheardForgets` |
| 5 | A fleet or a majority is put back | Changed | An edge that went back too no longer bears false witness: `TestBackupsBearWitnessHoweverSlowlyTheirEdgeReadsItsCopy`. No fix with no witness: they were off, or they ran. `…MembersThatArePutBackOutOfReachOfEveryWitnessGrantTwice` |
| 6 | A cluster of one renews old terms | Stays | [Refusing was tried](bugs/cluster-of-one-is-put-back.md), and ends such sessions at every power loss. `…AClusterOfOneThatIsPutBackRenewsARateThatWasGivenUp` |
| 7 | A put-back is declared in part, or too slowly | Changed | No late backup undoes a release: `TestACopyThatWasGivenUpChangesNothingWhenItsBackupReturns`. An undeclared new disk has no fix, as it looks like a swap. Nor has [a slow declaration](what-the-replicas-need.md#what-stays). `…ANewDiskThatIsNotDeclaredWithItsFleetBelievesAnOldClosedCopy` |
| 8 | A lapsed `max_ttl` shortens a fence | Gone | A refounding [fences what the old books charged](what-the-replicas-need.md#losses-that-were-fixed): `TestARefoundingFencesWhatTheOldBooksChargedWhateverThePlanSays` |
| 9 | A retired edge is put back | Changed | As row 8. So is a link that was forgotten and added again, [unless it gets another number](bugs/a-carried-plan-leaves-a-holder-unfenced.md). |
| 10 | A node runs twice | Changed | No fix for a fork or a lone member: each copy sees what the only one would. The founder's case [is fixed](what-the-replicas-need.md#founding-one-rule-for-six). `…AMachineThatIsForkedWithItsMemorySpendsItsQuotaTwice` |
| 11 | A lone member's original takes an `apply` | Stays | No fix: it sees a cluster whose edges are dark, for which `apply` is the remedy. `…TheOriginalOfALoneMemberTakesAppliesThatUndoTheClones` |
| 12 | An `apply` goes with a clone | Changed | It outlasts the original's return: `TestAnApplyThatNoEdgeSavedOutlastsTheReturnOfAClonesOriginal`. No fix once the clone is off, as nothing left knows of it. `…AnApplyThatNoEdgeSavedGoesWithAMachineThatIsPoweredOff` |
| 13 | The tail is lost, and all events | Changed | Events are restored: `TestEventsThatABackupHasOutlastTheDisk`. The tail has no fix while an edge decides alone. Its releases now keep no id dead, which is the price of rows 66 and 67. `…AReleaseThatNoBackupHadIsUndone`, `…AReleaseThatNoBackupHadKeepsNoIDDead` |
| 14 | A damaged spare condemns its log | Gone | [The first block now holds nothing](bugs/a-damaged-spare-condemns-its-log.md): `TestASegmentThatLosesItsFirstBlockLosesNothing`. Wider damage is a damaged log. |
| 15 | A release is undone after 1,000 restarts | Gone | Logs rank by run number, not ancestry. `TestNoNumberOfRebootsMakesAWitnessObject`, `TestBreaksKeepEveryAnswerThatABackupHas` |
| 16 | A log outgrows its backups' disks | Changed | Each backup [sets room aside](room-for-copies.md): `TestNoLogTakesTheRoomForTwoOfEachCopy`. A disk that is too small for that still stops its copy. [No fix](copies-that-stay-behind.md#backups-with-no-room). `…AdmitsThatNoBackupHasRoomForGoWithTheDisk` |
| 17 | A log outgrows the tighter backup | Gone | One size bounds the log, whichever backup runs. `TestALogThatOutgrowsItsCopiesRefusesOnlyNewReservations`. A disk below that size is row 16. |
| 18 | A late copy's extension is lost | Gone | `TestABreakWaitsForADarkBackupAndLosesNothing` |
| 19 | A late copy undoes a raise | Gone | `TestBreaksKeepEveryAnswerThatABackupHas` |
| 20 | A former holder keeps an id | Changed | The successor is never told `not_found`: `TestALostSuccessorIsNotToldThatItHasEndedWhateverTheFormerHolderDoes`. No fix for the id, which is promised to both. `…ARestoredFormerHolderThatRenewsKeepsTheIDFromItsSuccessor` |
| 21 | A released successor evicts a holder | Gone | `TestBreaksKeepEveryAnswerThatABackupHas` has every released holder ask again. |
| 22 | Another caller's change hides a lost one | Gone | `TestAnotherCallersModifyHidesNoLostOne`, `TestAnotherCallersShorterExtendHidesNoLostOne` |
| 23 | A delayed `Reserve` hides a lost `Modify` | Gone | [The old test compared only revisions](lasting-tombstones.md#the-other-rows-about-lost-sessions): `TestALateRegainHidesNoLostModify` |
| 24 | A regain takes a superseded `Modify` | Gone | A lapsed reservation is never regained: `TestAReservationThatHasEndedInTheRestoredLogStaysEnded`. That is a new limit, below. |
| 25 | An old lowering loses to a renewal | Gone | `TestBreaksKeepEveryAnswerThatABackupHas` |
| 26 | A regain undoes a `Modify` | Gone | As row 24. |
| 27 | A regain takes a reused link | Gone | As row 24. |
| 28 | A lost session names an unheard path | Stays | [Ignoring `path_links`](lasting-tombstones.md#the-other-rows-about-lost-sessions) cures it, but ends every lost session whose path was removed, which the last release keeps. |
| 29 | A first folder revives a session | Gone | `TestAFirstFolderThatEveryStewardHasForgottenAdmitsNoReleasedSession` |
| 30 | A replaced machine runs on | Changed | Its lowering reaches no later log: `TestAnOldDiskThatReturnsUndoesNothingThatItsReplacementDid`. Its releases have no fix: it is dead, or cut off. `…AReplacementAdmitsAnIDThatItsCutOffOriginalHasJustReleased` |
| 31 | An upgrade in doubt buries an id | Gone | The unread copy is never merged, so what only it has is tail. `TestAnEdgeInDoubtKeepsWhatItHasRestored` |
| 32 | `put-back` of a running edge revives sessions | Gone | A log [says when its run began](lasting-tombstones.md#the-rule): `TestAPutBackOfARunningEdgeAdmitsOnlyWhatItsDiskLacked` |
| 33 | A put-back forgets a `link-down` | Stays | No fix: no disk has the order. `…AFleetThatIsPutBackForgetsALinkDown` |
| 34 | A refounding forgets a `fence end` | Fixed | [The plan keeps the order](bugs/fence-end-went-with-its-stewards-disks.md). |
| 35 | A draining backup undoes a `fence end` | Gone | `TestEndingAFenceDropsNothingAndMakesNoEvent` |
| 36 | A tight backup costs events | Gone | No backup's room limits the log. As row 17. |
| 37 | Added space is not noticed | Gone | As row 17. |
| 38 | A cursor gives `out_of_range` | Changed | Only once unread events outgrow their room, and no longer at a restart. [No fix](no-silent-gaps.md#what-was-wrong-and-the-fixes): an expiry is an event, and cannot be refused. `…EventsThatOutgrowTheirRoomMakeWayUnread` |
| 39 | A release reads as dropped | Gone | A restore makes up no event. `TestARestoreKeepsTheEventsAndReusesNoSequence` |
| 40 | A refounding loses a change | Stays | No fix: nothing that is left has it. `…AChangeThatOnlyLostDisksHadIsGoneAfterARefounding` |
| 41 | A delayed request undoes a later one | Stays | No fix: it was held up, or has just been sent. `…AModifyWithNoRevisionUndoesALaterOne` |
| 42 | A cut-off edge misses a change | Stays | No fix: the order was given, or was not. `…AnEdgeThatIsCutOffAdmitsOnALinkThatIsDown` |
| 43 | Callers accept a dropped intermediate | Stays | [No fix](bugs/own-ca.md): the root signed both chains, and Headroom has no part in that handshake. `…ACallerThatTrustsTheRootAcceptsADroppedCA` |
| 44 | A session outlasts its expiry after a freeze | Narrowed | [The client now goes by its wall clock](bugs/new-session-after-a-freeze.md#a-clients-only-session) after all but long freezes. `…AClientsOnlySessionOutlastsItsExpiryAfterALongFreeze` |
| 45 | An operator's word is false | Stays | No fix: the word is asked for because no node can know. `…EndingTheFenceOfAnEdgeThatIsOnlyCutOffFreesWhatItUses` |
| 46 | Two clocks are fast | Stays | No fix: the time passed, or the clocks are wrong. `…NodesThatBootWithFastClocksTogetherEndReservationsEarly` ([since narrowed](wrong-clocks.md)) |
| 47 | A cut-off edge's clocks freeze or gain | Stays | No fix: it has no third clock. `…ATTLFallsShortAfterAFreezeOfBothClocks` |
| 48 | A busy link is lowered, cut or swapped | Changed | Lesser classes [give way](giving-way.md), but keep their stated expiry. A swap has [no fix between edges](four-limits-of-escrow.md#reservations-that-each-need-the-others-room), and within one it was not built. `…ReservationsThatEachNeedTheOthersRoomDoNotChangePlaces` |
| 49 | Traffic leaves its booked path | Stays | Not tried. `…OneProtectListIsWrongForAnotherCut` |
| 50 | A node's key leaks | Changed | With steward machines, [an edge's key changes no plan](an-edges-key.md). Commands refuse a revoked key, and a certificate must name its cluster. The rest is [below](#credentials-clients-and-tools). `…OneEdgesWordChangesTheTokensOfEveryNode` |
| 51 | Callers are not kept apart | Gone | [Tenants](tenants.md): `TestAReserveTokenReleasesOnlyItsTenantsReservation` |

## Refusals, waits and missed aims

| # | Issue | Fate | Evidence |
| --- | --- | --- | --- |
| 52 | A restart while cut off admits nothing | Stays | No fix: a copy of its folder may have taken over meanwhile. `…AnEdgeThatIsRestartedCleanlyWhileCutOffAdmitsNothing` |
| 53 | A close reaches too few disks | Changed | `TestAPowerLossWhileACloseWaitsForABackupFencesNoTrustedDisk`. No fix for an untrusted disk, which looks like a clone. `…ACloseThatNoDiskHasIsLostAtAReboot` |
| 54 | A closed copy comes too late | Gone | The start waits. `TestAStartThatWaitsLongForItsBackupsInheritsTheirLog` |
| 55 | A hung backup holds up a start | Changed | Worse: the wait ends only with the read or with `attest`, not after a minute. No fix that loses nothing: `TestADiskThatHangsForAWhileUndoesNoRelease` is the other history. `…AHungBackupThatHoldsMoreHoldsUpAStart` |
| 56 | No room to compact | Stays | [A smaller margin was tried, and undone](copies-that-stay-behind.md#no-room-to-compact). `…AnEdgeWithNoRoomToCompactStopsRenewing` |
| 57 | Overdue ids fill an edge | Gone | Nothing outlasts its tombstone. `TestIDsThatEndDuringADoubtDoNotFillTheMemory` |
| 58 | A renewed channel counts twice | Gone | `TestARestoredGroupIsKeptAsOneStream` |
| 59 | A restart with a steward away | Changed | Gone unless that steward is home: `TestWithAStewardAwayAnEdgeEndsIDsAndSaysSo`. Worse if it is: the edge answers nothing, where it served its other links. No fix while one register orders the runs. `…ARebootedEdgeWaitsForItsHome` |
| 60 | New events wait for witnesses | Gone | `TestAReaderGetsTheSavedEventsAfterAPowerLossWithAStewardAway` |
| 61 | Two of three are moved at once | Stays | No fix: their originals could be running together. `…TwoOfThreeThatAreMovedAtOnceNeedAttest` |
| 62 | A founder dies | Changed | [A majority founds a steward](what-the-replicas-need.md#founding-one-rule-for-six). A cluster's first founding has no fix, since a dark founder looks like one beside a lost disk. |
| 63 | A founder has yet to join | Gone | As row 62. |
| 64 | A lost session forgets its first `Reserve` | Stays | [No fix](lasting-tombstones.md#the-other-rows-about-lost-sessions): only the tail had the first terms. `…ARegainedReservationDoesNotKnowItsFirstReserve` |
| 65 | A lost session's class or path is removed | Stays | [A fix was undone](bugs/regain-names-what-is-removed.md), since it put an emergency call in the last class. `…ARemovedClassIsNotRegained` |
| 66 | A session without revisions waits a minute | Gone | `TestASessionOfTheTailIsAdmittedAgainAtOnce` |
| 67 | An issued folder waits a minute | Gone | `TestAnEdgeThatFirstStartsFromAnIssuedFolderAdmitsAtOnce` |
| 68 | A stale folder signs revoked certificates | Changed | [`cert renew` asks the cluster](a-stale-folder-signs.md): `TestAFolderFromBeforeARevocationSignsGoodCertificates`. [So does `cert issue`](wrong-answers-to-operators.md). No fix while no node answers. `…AFolderFromBeforeARevocationSignsRevokedCertificates` |
| 69 | A stale folder signs with a dropped CA | Changed | As row 68. `TestAFolderFromBeforeAChangeOfCASignsNothing`, `…AFolderFromBeforeAChangeOfCASignsWithTheDroppedOne` |
| 70 | HAProxy shares a connection | Stays | A GOAWAY at each watch [was tried](#credentials-clients-and-tools), and saved no open stream. `…ASlowWatcherStallsOthersOnAConnectionThatHAProxyShares` |
| 71 | A client starves some sessions | Gone | [Links take turns](#credentials-clients-and-tools). `TestSessionsWhoseLinkIsBackRenewBetweenDoomedAndSoundOnes` |
| 72 | Lost disks or reboots stop a steward or an edge | Changed | Trusted reboots stop neither: `TestThreeRebootedMembersOfFiveNeedNoFourth`, `TestARebootedEdgeNeedsNoBackup`. No fix for a lost majority, which may have granted more. [Nor for a pair](what-the-replicas-need.md#what-stays). `…OneLostDiskStopsAStewardOfTwo` |
| 73 | Steward machines wait for every edge | Changed | Not on trusted disks: `TestAnEmptiedAndARebootedMachineDoNotWaitForADeadEdge`, `TestTheOnlyStewardMachineRebootsBesideADeadEdge`. No fix on others: the disk went back and only the dark node knows, or it did not. `…AnUntrustedMemberThatLostPowerWaitsForDarkNodes` |
| 74 | `status` advises on edges that it has not asked | Gone | `TestStatusAdvisesReconnectingOnlyEdgesThatItHasAsked` |
| 75 | An edge keeps a lost epoch | Gone | `TestAnEdgeThatHeardAnEpochWhichItsStewardLostIsCheckedIn` |
| 76 | A cut-off edge's clock steps, or its disk goes back | Changed | `TestATrustedDiskThatIsPutBackWhileCutOffRejectsNoLiveID`. No fix for the step: the clock is wrong, or the machine was frozen. `…ACutOffEdgeWhoseClockIsSteppedForwardAdmitsNothing` |
| 77 | A dead edge holds quota | Stays | No fix: it has spent that, or has not. Counting a steward's blackout by wall clocks [was tried, and undone](what-the-replicas-need.md#what-stays). `…ADeadEdgesSlackIsRefusedToOthers` |
| 78 | Thin links and clumps | Stays | No fix for a thin link, where not every edge can hold a request's room. [Nor for clumps](four-limits-of-escrow.md#clumps-on-a-link-that-is-not-thin). `…AThinLinkRejectsWhileItHasRoom` |
| 79 | A group counts for each edge | Stays | [No fix without the operator's word](four-limits-of-escrow.md#a-channel-counts-once-for-each-edge). `…AChannelCountsOnceForEachEdge` |
| 80 | Over 10,000 edges | Stays | [A higher limit was tried, and undone](four-limits-of-escrow.md#over-10000-edges). `…AFleetOfOverTenThousandEdgesIsRefused` |
| 81 | Busy machines miss 5 ms | Stays | Not measured again. It takes separate machines, so it has no test. |

## Credentials, clients and tools

The rebuild did not touch these rows, so they had a pass of their own.

### Sessions on a mended link (row 71): fixed

[Two earlier orders](bugs/refused-sessions-starve-sound-ones.md) failed because a session had to pass every doomed one that came before it. But a rejection names its link.
So while repeats renew nothing, the links now take turns at every other place that goes to refused sessions, and a link keeps its turn for as long as its sessions renew. The sound sessions' share is unchanged.

The stand-in edge renews 2,560 sessions a second, in simulated time. The client has 4,500 doomed and 4,500 sound ones, and a link is mended 3.5 s before its sessions expire. The table gives how many of those were lost, in three runs. No sound one ever was.

| Links that stay down | Sessions on the mended link | Before | Plain turns | **A link that is back keeps its turn** |
| --- | --- | --- | --- | --- |
| 1 | 200 | 200 | 0 | 0 |
| 1 | 1,000 | 1,000 | 2 to 3 | 0 |
| 4 | 200 | 200 | 0 | 0 |
| 20 | 200 | 200 | 82 to 83 | 0 |

Counting all of a link's sessions as sound once one renews was weighed and not built. A full link renews a few and refuses the rest, so its crowd would take the sound sessions' places again and again.
The turns are about a quarter of all places when both crowds wait, so more sessions than that can renew in the time left are still lost. Nothing was measured on real processes.

### HAProxy's shared connection (row 70): tried, and undone

The edge sent a GOAWAY whenever a watch began, so that HAProxy would put no later call on that connection. Each kind of caller ran three times, with HAProxy 2.6.12.

| The other caller | Outcome |
| --- | --- |
| Makes single calls | It never stalled. In one run a call failed with `REFUSED_STREAM`. |
| Has a `BatchStream` open | It stalled in all three, after 7,000 to 7,800 events. |

So each new watch could fail a stranger's call, and the busiest callers would gain nothing. Nor can the edge end just the slow watch: the reset would wait behind the bytes that HAProxy has stopped reading.

### A certificate that the CA signs for somebody else (row 50): narrowed

A certificate that named no cluster passed, for the sake of the first two releases. But those could sign only with a CA that they made and named after the cluster, so the issuer's name now stands in. Under an operator's CA, a node's host name is no longer enough.
Refusing all such certificates would have stopped old clusters at their upgrade. `TestACertificateThatNamesNoClusterPassesOnlyUnderThatClustersOwnCA` has both sides.

A CA that also signs the cluster's name into the subject makes just what the cluster's folder makes, so no check of the certificate can tell: `…ACertificateThatTheCASignsForANodeAndItsClusterPassesForThatNode`.
The plan could list each node's key. But each renewal would then need a leader, and a cluster whose certificates have expired has none.

### A revoked certificate (row 50): fixed for the commands

They consulted the folder only when the host's name did not fit. So a revoked key at its old address was still sent the admin's token. `TestACommandRefusesAKeyThatItsFolderKnowsToBeRevoked` failed for both `--edge` and `--api`.
Only a revocation counts, and only for the folder's own cluster, since `--api` may lead to a proxy or to another cluster. `fence end` still takes such an edge for running, because it reads the name in a certificate that it refuses.

Other callers have no fix. One has its credential and the server's certificate, and both are the same whether or not that key has been revoked since. It needs a new file, which replacing the CA gives it.

### The others

| Row | Why it stays |
| --- | --- |
| 44, a client's only session | A frozen edge's admit is the same as a sound edge's to a caller whose clock is ahead. Believing the wall clock would keep such a caller from starting any session shorter than its error. |
| 50, a steward machine's key | Its holder is a Raft member, and can lead and write any books. Plans signed by the operator would guard the topology alone. Guarding the books takes consensus that bears liars, which was not tried. |
| 68 and 69, a stale folder with no node in reach | No fix: the folder is current, or it is not, and nothing that knows answers. |
| 50, an edge's key without steward machines | [No fix while credentials are bearer tokens](what-the-replicas-need.md#what-stays): a refounding and a theft look the same. |

## What the new design adds

| Limit | Why | Test |
| --- | --- | --- |
| A break waits for a dark backup. | It may have more. Going on without it is what made merging necessary. | `…ABreakWaitsForABackupThatWentDarkWithIt` |
| A session whose last renewal was lost ends at its restored expiry. | Once its tombstone has gone, it looks like a released one. Remembering every end caused rows 24, 26, 27 and 57. [No fix](lasting-tombstones.md#the-other-rows-about-lost-sessions). | `…ASessionWhoseLostRenewalWasItsLastEndsAtTheRestoredExpiry` |
| A backup that home knows as stopped gets nothing while home is away. | A break would not wait for what it got. [Narrowed, and the rest has no fix](copies-that-stay-behind.md#backups-that-return-before-home). | `…BackupsThatHomeKnowsAsStoppedGetNothingWhileItIsAway` |
| A tail that was given up returns if its copy is the last. | The models found this. [Narrowed, and the rest has no fix](copies-that-stay-behind.md#a-tail-that-was-given-up). | `…ATailThatWasGivenUpReturnsIfItsCopyIsTheLast` |
| A replaced machine's `Modify` can be hidden. | A revision has a time, and no machine. The models found this too. [No whole fix](lasting-tombstones.md#the-other-rows-about-lost-sessions). | `…AModifyAtAReplacedMachineIsHiddenByOneAtItsReplacement` |
| A stopped edge breaks if its home is refounded. | The register is gone. | `…AnEdgeThatWasStoppedWhileItsHomeWasRefoundedBreaks` |
| A session gives way in vain beside a group of several classes. | [Two tries](giving-way.md#limits) made it rare. To be exact, a report would have to name every group. | `…ASessionGivesWayInVainBesideAGroupOfSeveralClasses` |
| Books from before their first commit ignore a late witness. | [A fix needs a proof that is older than the books](second-reading-of-the-front-door.md#honest-witnesses). | `…LaterBooksThatArePutBackToBeforeTheirFirstCommitIgnoreALateWitness` |
| A gateway that is cut off loses steward machines that are all replaced. | [Nothing that it trusts can vouch for the new ones](bugs/a-fleet-loses-machines-that-all-move.md). | |
| A silent edge is retired with unread events, and a read token can delay a retirement. | [A dead edge's events cannot be read, and names are not kept by token](bugs/retire-did-not-wait-for-every-export.md). | |
| A lost tail counts towards no tenant's limit. | [Nobody knows whose it was](audit-of-the-front-door.md#how-the-checks-were-chosen). | |
| One tenant's flood slows another. | [They share a core, and a new connection is nobody's](fair-api.md#where-it-stops). | |
| A lagging reader slows admits. | [Slices made its pages cheaper, but the 5 ms is not shown](no-silent-gaps.md#a-lagging-reader). | |
| A slow or dark backup leaves a gap in the events. | As [a backup with no room](copies-that-stay-behind.md#backups-with-no-room): the edge may not wait for it. | |
| Kamailio leaves a refused call's old rate reserved. | It sends no termination, and Rx gives a server no other sign that a call is over. | |

Three more came with the rebuild, and [are fixed](lasting-tombstones.md): a folder that was moved before its start had reached home was fenced, a lost admit could be made again after its release, and a running edge's break took one long step.

## Old bugs that came back

Of some 400 stories, 110 failed on the new code. Most relied on a start that went on without a backup. Seven showed real faults, the last of them after a later change. All are fixed.

| Story | Fault |
| --- | --- |
| `TestTheBootMarkRemembersThatALogWasFoundShort` | The boot mark's word against a log was saved only once home had answered. A power loss before that left a trusted disk that overbooked. |
| `TestABackupThatFoundDamageLendsItsNextCopy` | A copy that read back without its base was taken for an empty log, although the other backup was sound. |
| `TestAClosedCopyIsInheritedBesideABackupThatHasJustDied` | A planned change of disk waited for an operator. |
| `TestAColdStartWaitsForNoTimer` | A start took 180 ms, not 55, because it asked a peer for its number when the leader had just spoken. |
| `TestSessionsRenewAfterATrustedDiskIsLost` | An edge that drained to 44% kept 84% of its uplink, and all of that was fenced. The release passed only because its first report came later. |
| `TestAnUnreadableCopyIsKeptBesideABackupThatHasJustDied` | A backup that had just died counted as having a copy. |
| `TestSixOfEightEdgesAdmitWithinASecondOfABlackout` | Edges that started together had only each other to ask for their home's new leader, and waited for its announcement. 8 of 120 runs took over a second, and none once the first to return hurried that. |

Eight of the replacements were tried on planted faults: a break that waits for nobody, a backup that erases its whole copy first, and a `Reserve` that takes any revision for the tail's. Each failed, as it should.

Three limits were raised. A start now takes a number and seals its backups, which is about 20 ms at a round trip of 5 ms. So 60 ms became 90 in two stories, and 45 became 65 in one. All stay below the 100 ms timer that they guard against.
