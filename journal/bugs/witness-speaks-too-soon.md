# Members that were put back did not hear all that others knew

A model reading the restraints on chaos found that two of them hid grants that were made twice. A model that set out to lift them found two causes that have a fix, and two remainders that have none.

## An edge bore witness before it had read its backups

**How it showed.** The edge that held most of a link was put back along with most of the members. A member that had lagged kept a copy of the edge's log, with the grant in it. The members led without that grant: 13.6 Gbps were granted of 10 in one run.

**Cause.** The edge answered the members' question from its old disk, a moment before it read the copy. A member's own edge was not asked again at all.

**Fix.** A node that has just started puts that answer off until its backups have answered and their copies are read, for a second at most unless a copy is on its way (`replica/summons.go`). Its own replicas wait likewise, and the members' nodes are asked like any other.

**Wrong guess.** Waiting for the first backup was not enough, since that one may have gone back too. Waiting for both always would slow a cold start beside a dead member, so a node waits for just one if the other is a member that is silent.

## Members asked only the edges of their old plan

**How it showed.** The only witness had been added after the snapshot. A node that knew of it answered, and the members led before its plan had reached them.

**Fix.** An answer that names a later plan counts only once that plan has arrived, and the member asks for it. It then calls the edges that are new. It also asks up to 16 nodes that are no edges of its steward, which may be the only ones that stayed.

**Tests.** `TestAnEdgeThatIsPutBackReadsItsBackupsBeforeItBearsWitness` and `TestMembersThatArePutBackLearnOfAnAddedEdgeFromANodeThatStays` in the rig. Both fail without the fix.
Chaos now takes an added edge for a witness if a node of the old plan can name it, and a member that is left need not be outdone by an edge unless it lags.

**Cost.** When most members start without proof, each makes up to 16 more handshakes, and a dark node among those delays the election by a second as a dark edge does. A dark backup delays it by 250 ms.

## What has no fix

| Case | The harmless history | The harmful one | Test |
| --- | --- | --- | --- |
| A member that lags is all that stays | It stopped, and the rest lost power at once. | It stopped, the rest granted, and all were put back. Every disk and every process is the same in both. | `TestKnownIssueAMemberThatLagsVouchesForThoseThatArePutBack` |
| Only nodes that were added since stay | A blackout. | An edge was added, was granted, and has not spoken since the put-back. No node that the members can name has heard of it. | `TestKnownIssueMembersThatArePutBackToBeforeTheirOnlyWitnessWasAddedRewriteTheLedger` |

The first test had been described as having an edge that remembers more. It has none, since it puts every edge back.
In the second the added edge stops the steward when it speaks. Holding every election after a blackout until any such edge must have spoken would cost seconds, and one that is cut off would still be missed.

A member that lags may hold a committed entry that most of the others lack, which proves that one of them has gone back. It does not show how many. Stopping there was weighed and not built:
one member that is put back, beside one that had been down, would then need a refounding, and with five members the proof is not always in one probe's hands.

## Three gaps in those fixes

They had been named from reading. Each then granted a link twice, or rewrote the ledger, in a story of the rig.

| Gap | Fix | Test, which fails without it |
| --- | --- | --- |
| The copy takes over a second to read. | A witness tells the members that it is reading, and is given up to 5 s. | `TestAnEdgeThatIsPutBackFinishesReadingASlowCopyBeforeItBearsWitness` |
| The edge's other backup is a silent member, so it was given no time. | It waits for one backup, and reads that. Waiting for both broke the limit on a cold start beside a dead member. | `TestAnEdgeThatIsPutBackReadsOneBackupAlthoughTheOtherIsASilentMember` |
| The old plan gave the steward no edge, so its members asked nobody. | They ask the other nodes. | `TestMembersWhoseOldPlanGaveThemNoEdgeAskOtherNodes` |

**Cost.** After a blackout, an election waits up to 5 s for a witness that is reading a copy, and a second for one whose backups are both dark.

**What is left.** An edge that hears no backup for a second is just as after a power loss beside dead backups (`TestKnownIssueAnEdgeThatIsPutBackAndHearsNoBackupForASecondBearsFalseWitness`).
A copy that takes over 5 s is missed by choice, since one narrow line could otherwise keep a whole steward down after each blackout (`TestKnownIssueAnEdgeThatIsPutBackAndReadsACopyForOverFiveSecondsBearsFalseWitness`).

## Three more leads from reading

- **A second node that has never run** was confirmed, and is fixed in [a cluster of one](cluster-of-one-is-put-back.md).
- **Growth by a refounding** adds nothing to that. It is not vetted, but needs `core-s1` to have no leader, and the new node's own start brings the same plan. After a declared put-back it is safe: `TestAClusterOfOneThatGrowsByARefoundingGrantsNothingThatItHasForgotten`.
- **`status` and a wiped member.** On real processes it lists one as having lost its replica. Only a folder that is as `init` made it, and has reached no other member, reads as rebooted. It cannot tell that from a first founding.

## A long step that the new timing showed

`TestNoStepIsLongForTheNumberOfPathsAndLinks` then failed, since a replica applied a large plan in the very step in which its node's edge switched to it. The switch now waits for a step whose inputs have cost little.
