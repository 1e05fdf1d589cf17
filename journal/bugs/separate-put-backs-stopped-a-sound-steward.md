# Separate put-backs stopped a sound steward

**Found by** a model tester, on real processes. It came from [the fix that made declarations last 732 days](declarations-lapsed-by-the-snapshots-max-ttl.md).

**How it showed.** Two of three members were put back and declared, over three times `max_ttl + lease` apart. The third edge then admitted nothing.

**Cause.** Each declaration counted as if the leader might have gone back too.

**Fix.** A tombstone says where its declared log ended. If the leader's process has seen that node save more, the disk went back while the leader ran on, and the declaration counts for `max_ttl + lease`.
It cannot simply end once its member has caught up: a fleet that is declared in turn catches up from a leader that has gone back and is not yet declared.
An idle log gave no such evidence, so a leader now saves its stopwatch whenever its log has not grown for an eighth of the lease, or for 10 s.

**Cost.** One more field in three messages, from feature version 7. An idle steward commits as often as one with a single edge.

**Test.** `TestPutBacksThatALeaderHasWitnessedDoNotAddUp` and `TestSeparatePutBacksDoNotStopAnIdleSteward`.

**What is left.**

- There is no such evidence if the leader has changed or restarted, the node ran before it was declared, or its snapshot is younger than the last entry. Later declarations then add to that one. `TestKnownIssueSeparatePutBacksThatNoLeaderSawStopASteward` shows it. Where every member has restarted, that looks just like a fleet that went back together. After a mere change of leader, the former one could pass on what it saw, which is not built.
- A member that was replaced before its declaration was heard still counts only for `max_ttl + lease`: `TestKnownIssueDeclarationsOfReplacedMembersLapseByTheSnapshotsMaxTTL`. Prolonging every doubt that a declaration strikes cured that in the simulator. It was undone, since it stopped idle stewards in more cases, and should follow their fix.
