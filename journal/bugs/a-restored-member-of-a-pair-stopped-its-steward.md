# A member of a pair that was restored in place stopped its steward

**Found by** the audit's `pair` trial, in a whole run. It was a regression: 0.7.0 passes that trial.

**How it showed.** One of two edges had its logs replaced with a snapshot's, while the other ran on. The steward had no leader for the remaining 33 s, and `status` called the folder moved.

**Cause.** The stamp had learnt to [notice logs that are restored in place](segments-restored-in-place-passed-for-trusted.md). Such a replica is set aside like a moved one, until a majority replaces it. The other member of a pair is no majority.
We first searched the changes to the replicas, in vain.

**Fix.** A disk that is written over has no original that could be running. So one of a pair recovers from its partner, as if the boot mark had contradicted it. The partner has every commit.

**A first attempt was unsafe.** It took any partner that called itself recovered. But a partner that had gone back unnoticed recovers on this very replica's answer, and the two then led with old books. So the chance ends once a recovering member has asked.

**A second one kept the reason in memory.** A model tester restarted the member before it had met its partner, and the steward was stuck again. The replica's log now says why it is aside, from feature version 7. It takes that back before it answers a recovering member.

**Cost.** One field in a replica's log. If the partner has rebooted too, the pair still needs an operator.

**What is left.** Each start makes a new `stamp.json`, so files from before the last start pass for a copy, whose original may be running. The steward then needs `refound`, as on 0.7.0. A model tester found that on real processes, and the same restore without a restart before it held.
The anchor keeps its inode, and could tell the two apart. That is not built: `TestKnownIssueAMemberOfAPairWhoseFolderIsAnOldCopyNeedsAnOperator`.

**Tests.** `TestEitherOfTwoEdgesMayBePutBackOrClonedWithNoCommand/written_over_in_place` fails without the fix, and `TestAMemberOfAPairThatIsWrittenOverWaitsUnlessTheOtherIsSound` with the first attempt. `TestAMemberOfAPairThatIsWrittenOverMayRestartBeforeItMeetsTheOther` fails with the second. The trial is unchanged, and has a leader within 0.2 s.

**What it shows of the audit.** Its rollbacks replace the logs' files, so nodes now notice them all. The simulator still puts disks back unnoticed.
