# What became of the limits that the fifth release admitted

A model went through every row of the model testers' list of known limits at 3512014d.

- **No fix** means that two histories look the same to every node that can be heard. Where a row gives them itself, nobody else has checked the argument.
- **Not reached** means that no fix was tried.
- *Ran* names a case on real processes, run once in its default mode, with no control. *Read* means that nothing was run for that part.
- A name that begins with `…` is a `TestKnownIssue…`, which is expected to fail. All of those were run, and show their bugs. A `.md` file is in this journal, and its account was taken on trust.

| # | Limit | State | Evidence |
| --- | --- | --- | --- |
| KA1 | Members forget together | Fixed where an edge bears witness. No fix otherwise. | Ran `ka1`: held. `forgetful-stewards.md`, `…MembersThatArePutBackOutOfReachOfEveryWitnessGrantTwice`. The README lists the witnesses that fail. |
| KA2 | Lone member cloned or put back | The same. No fix for a cluster of one that has a proof. | Ran all three `ka2`: held. `what-nobody-can-notice.md`, `…AClusterOfOneThatIsPutBackToACleanStopGrantsTwice`, `…TheOriginalOfALoneMemberTakesAppliesThatUndoTheClones` |
| KA3 | Trusted disk goes back | A lost tail is fixed. No fix for an unheard put-back. | Ran `ka3`: **shows**. `bugs/trusted-tail-is-lost.md`, `…ATrustedDiskThatIsPutBackUnheardForgets` |
| KA4 | Newest topology lost | Fixed if the cluster's folder has it. No fix otherwise. | Ran `ka4`: held. `…AChangeThatOnlyLostDisksHadIsGoneAfterARefounding` |
| KA5 | Refounding beside a superseded machine | No fix if all who know of its successor are silent: it was replaced, or never was. The edge now [asks its backups](bugs/a-replaced-machine-lifted-a-refoundings-fence.md), which narrows that. | `…AReplacedMachineWhoseBackupsAreDarkLiftsARefoundingsFence` |
| KA6 | Whole fleet put back | No fix: it was off since the snapshot, or ran. | `…AClusterOfOneThatIsPutBackOnATrustedDiskGrantsTwice`, `…AFleetThatIsPutBackForgetsALinkDown`. Folders that were made with one region were not looked into. |
| KA7 | Fork with memory | No fix | `bugs/what-an-edge-cannot-know.md`, `…AMachineThatIsForkedWithItsMemorySpendsItsQuotaTwice` |
| KA8 | Added steward founded twice | Fixed, except across a refounding of `core-s1`, which was **not reached**. | Ran the replaced `ka8`: held. `…AReplacedFounderWinsItsPlaceAgainAfterARefounding` shows one such founder, and no overbooking. |
| KA9 | False word or advice | No fix for the word: the edge is dead, or cut off. "Last heard" no longer follows `max_ttl`, but still cannot count a cut-off edge's admits. The advice for an old copy is fixed. | `…EndingTheFenceOfAnEdgeThatIsOnlyCutOffFreesWhatItUses`, `bugs/status-advises-attesting-an-old-copy.md`, `bugs/fence-end-overstates.md` |
| KA10 | Rename without `was` | Wrong guesses are fixed. No fix for the rest: the same file states a new fibre, or a `max_ttl` of 1 h. | `bugs/renames-guessed-wrongly.md`, `…ALinkThatIsRenamedWithoutWasStartsEmpty` |
| KA11 | Old harm is carried over | **Not reached** | Read. No test: it takes a ledger that f8b4096 has harmed, and in none of the stored histories does an entry raise a link past its capacity. |
| KA12 | Books part from the wire | No fix for a cut-off edge, or a route that nobody applies. A second `protect` list and stranded traffic were **not reached**. | `…AnEdgeThatIsCutOffAdmitsOnALinkThatIsDown`, `…OneProtectListIsWrongForAnotherCut`, `…AStrandedReservationStaysLiveBesideThoseThatFillItsProtection`. The last two state where the traffic goes, since the simulator moves none. A route that nobody applies has no test. |
| KA13 | More than one bad clock | No fix after a boot: the time passed, or the clocks are wrong. Refusing the leap of a running majority would leave a frozen cluster behind. | `bugs/frozen-cluster-stays-behind.md`, `…NodesThatBootWithFastClocksTogetherEndReservationsEarly` ([since narrowed](wrong-clocks.md)), `…ARefoundingByASlowClockIsOutrankedByAnUndoneOne` |
| KB1 | Power loss ends sessions | Narrowed under 45% full. No fix above half. | Ran `kb1`: **shows**, 86 of 90 lapsed. `bugs/no-room-to-renew.md` |
| KB2 | Lost disk loses records | No fix while an edge decides alone: nothing that survives has them. | `…AReleaseThatNoBackupHadReadsAsUnconfirmed`, `…AdmitsThatNoBackupHasRoomForGoWithTheDisk` |
| KB3 | Released id revives | Fixed, except from an image that nobody heard past. | Ran the replaced `kb3`: held. `…AnOldImageThatNobodyHeardPastAdmitsAReleasedID` |
| KB4 | The same, through new stewards | Fixed | Ran `kb4`: held. |
| KB5 | A live id is rejected | Tried and undone: giving `unavailable` until a witness answers made plain rejections doubtful at every restart. | `bugs/an-unconfirmed-start-rejects-a-live-id.md`, `…ATrustedDiskThatIsPutBackWhileCutOffRejectsALiveID` |
| KB6 | Events lost | Fixed for a power loss. A lost disk, the bound of 100,000 and an edge that never had paths were **not reached**. | Ran `kb6`: held. `…EventsThatNobodyHasReadMakeWayForNewOnes`, `…EventsThatBothBackupsHaveGoWithTheDisk`, `…ACursorDoesNotOutlastTheRestartOfAnEdgeThatNeverHadPaths`. The last loses no event. An edge whose paths were removed kept its events and cursors through simulated restarts. |
| KB7 | Freeze of both clocks | No fix: a cut-off edge was frozen, or was not. | `…AnExpiredIDReadsAsLiveAfterAFreezeOfBothClocks`, `…ATTLFallsShortAfterAFreezeOfBothClocks` |
| KB8 | Faulty clock past 10 s | Fixed: the edge says "ended" only once both of its clocks do. | `bugs/a-slow-slew-ended-ids-early.md` |
| KB9 | Parted clock readings | **Not reached.** The release had fixed the likely cause. | Read `believing-the-machine.md`. The overloaded run was not repeated. |
| KB10 | Admit before doubt shows | Unchanged, and no harm was found. | A simulated story, which was not kept, made such an admit on three seeds. It stayed live and covered, and pressing the link on one seed overbooked nothing. |
| KB11 | Class order across edges | **Not reached.** It needs pre-emption, or waiting for every edge. | `…ALesserClassOfOneEdgeTakesTheProtectionFromAnothersCall`, with a lag of 100 ms |
| KB12 | No draining, no swap | **Not reached.** They need refused renewals, and a move that two stewards agree on. | `…ALoweredLinkStaysOverItsCapacityWhileCallersRenew`, `…ReservationsThatEachNeedTheOthersRoomDoNotChangePlaces` |
| KB13 | Smaller ones | (a) to (d) are fixed, and (e) for a late message. No fix for a call whose headers are late too: it was held up, or just sent. (f) was **not reached**. | Ran `kb13a` and `kb13c`: held. (b) `bugs/session-guesses-from-terms.md`. (d) `bugs/fault-lacks-the-edge-prefix.md`. (e) `bugs/a-call-is-served-after-its-timeout.md`. (f) `…AChannelCountsOnceForEachEdge`: it only counts too much. |
| KH1 | Seed 20000035740 | Fixed | `bugs/no-leader-after-clones.md`. The seed passes, which shows little, as changes redraw it. |
| KH2 | More seeds will fail | Still possible | `the-last-sweep.md`: ten of 60,000 failed, nine by one real bug, and then none of 55,000. Two of a later 60,000 failed, by two bugs that are open. |
| KH3 | One lost disk stops a steward | No fix for a lost majority, which may have granted more or not. A pair whose other disk is whole was **not reached**. | `…OneLostDiskStopsAStewardOfTwo` |
| KH4 | A move needs `attest` | Fixed for moves in turn. No fix for most members at once. | Ran `kh4`: held. `…TwoOfThreeThatAreMovedAtOnceNeedAttest` |
| KH5 | Rebooted members wait | No fix: a disk went back and only the dark nodes know, or none did. | `trusted-replicas.md`, `…ThreeRebootedMembersOfFiveWaitForAFourth`, `…ARebootedEdgeWaitsForABackup` |
| KH6 | Restart while cut off | No fix | Ran `kh6`: **shows**. `what-nobody-can-notice.md` |
| KH7 | `refound` must be repeated | Fixed | Ran the replaced `kh7`: held. |
| KH8 | A full disk wedges a log | Fixed. Tight disks have known issues of their own. | Ran `kh8`: held. It was not run on btrfs. |
| KH9 | A small backup | Fixed | Ran the replaced `kh9`: held. |
| KH10 | Damaged log of plans | Fixed. The damage costs one fence. | `bugs/each-crash-costs-a-fence-while-plans-are-damaged.md` |
| KH11 | Clock outages | No fix for a step: the clock is wrong, or the machine was frozen. | `…ACutOffEdgeWhoseClockIsSteppedForwardAdmitsNothing`. Slews and a fast peer were read. |
| KH12 | Size limits | **Not reached** | `…AFleetOfOverTenThousandEdgesIsRefused`: the file is refused, so no plan of 15,000 edges is ever sent. The long steps and the busiest machine take real time, and have no test. |
| KH13 | Leader flapping under load | **Not reached** | Read. No test. |
| KH14 | Starved edge | **Not reached** | Read. It breaks no promise. |
| KH15 | Exits and upgrades | **Not reached.** This upgrade too stops every node. | Read the changelog. |
| KS1 | One key is the cluster | **Not reached** | `…OneEdgesWordChangesTheTokensOfEveryNode`. Overbooking by a node that lies has no test. |
| KS2 | Revocation is partial | Fixed for an old disk. No fix for a cut-off edge. Callers' checks were **not reached**. | `bugs/old-disk-takes-revoked-token.md`, `…ANodeThatReachesNobodyTakesItsDisksOperatorTokens`, `…ACallerAcceptsARevokedCertificate` |
| KS3 | No tenants | **Not reached** | `…AnyReserveTokenReleasesAnothersReservation`, on the API server with a stub for its node |
| KS4 | `operate` can overbook | Fixed | Ran `ks4`: held. |
| KS5 | Gzipped JSON | Fixed | Ran `ks5`: held, with a delay of 120 ms. |
| KS6 | Stalled clients, costly reads | **Not reached** | Read. Nothing was measured again. |
| KS7 | CA handling | **Not reached** | `…AnyCertificateThatTheCASignsForANodesNamePassesForThatNode`. The unencrypted key was read. `bugs/own-ca.md` fixes other faults. |
| KP1 | `LINK_FULL` on an empty link | Fixed. Refill times were not measured again. | Ran `kp1`: held, at most 65 ms in 24 elections. |
| KP2 | Thin links | No fix for all of them. Lower rates were **not reached**. | `bugs/what-an-edge-cannot-know.md`, `…AThinLinkRejectsWhileItHasRoom` |
| KP3 | Clumps on other links | **Not reached** | `…ClumpsAreRejectedOnALinkThatIsNotThin`, with twenty requests in 5 ms. Spread over 30 ms, they were all admitted. The untraced `LINK_FULL` have no test. |
| KP4 | 5 ms is missed | **Not reached** | Read. It takes separate machines. |
| KP5 | Stalls during events | **Not reached** | Read. No test. |
| KP6 | Late quota | No fix that trusts no wall clock: the members were off for long, or briefly. Going by their agreed time was **not reached**. | `…AStewardsBlackoutIsAddedToTheWaitForADeadEdgesQuota` |
| KP7 | Promise 5 during faults | No fix: the silent edge has spent its quota, or has not. Promise 4 demands the refusal. | `…ADeadEdgesSlackIsRefusedToOthers` |
| KP8 | Other missed aims | **Not reached.** Memory has grown. | Read `what-the-fixes-cost-an-edge.md`. |
| KU1 | "Another change came first" | **Not reached** | No later entry speaks of it. |
| KU2 | No audit has passed | A whole run on c1862c88 met only the documented limits, with no rule changed afterwards. | It exited with 4. Trials that share a disk do not judge the 5 ms. |
| KU3 | Slow starts under load | **Not reached** | No later entry was found. |
| KU4 | Port races in tests | Narrowed. By reading, tests within one run of `verify/e2e` no longer meet. Two runs in one network namespace still can, which was **not reached**. | Read: `init` and stopped clusters claim no ports. |
| KU5 | Untraced counts | **Not reached** | No later entry was found. |
| KU6 | Blind checks | **Not reached** | No later entry was found. |
| KU7 | Never tested | Narrowed: the cases put steward machines back, and cover clocks, upgrades and credentials. systemd, containers and real power cuts were **not reached**. | Read the list of cases. |

## The new tests

A story that uses `knownBreach` must end in one named breach, and in none when its trigger is left out. Each did so on five seeds, and keeps one.
The checker halts at the first broken invariant, before any caller is harmed. With those invariants switched off for one run, KA5 and KA9 went on to 12 Gbps on a link of 10, and both of KA13's ended a reservation 59 minutes early.
