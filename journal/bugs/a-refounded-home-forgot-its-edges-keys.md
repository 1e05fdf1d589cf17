# A refounded home forgot its edges' keys

**Found by** a model tester.

**How it showed.** An edge lost its disk, and its home was refounded before it started again. It then restored a copy in which a backup had changed the ids.

**Cause.** The key that checks a copy was only on that disk and in home's books. A refounding passed none on, even from a member that had survived.

**Fix.** From feature version 7, the founders inherit the keys from any steward machine that answers with books of the last generation, or their remains. No edge is told them.

A wrong key would condemn genuine copies, so older generations' keys are left out: an edge that started under a home without its key has drawn another.
That rule trusts the topology about which generation was last. If every machine is put back to before such a refounding, and refounds again with no sign of it, an edge's genuine copies can be called forged and done without. That was reasoned, and not run.

Comparing the two backups' copies was tried, and not kept. An edge with no key took a copy only once a second backup had sent the same, and otherwise waited for `attest`. It no longer started from the forged copy.
But a copy that a thief has lengthened looks just like one whose fellow lags or is empty. So 16 of 150 chaos runs (from seed 41000) ended stuck, where none had, and so did `TestAFirstFolderThatEveryStewardHasForgottenAdmitsNoReleasedSession`.
And `attest` gives up the backups that are awaited, which in the thief's history is the honest one. To finish it, an operator needs a way to say which copy to take, and the simulator's operator must use that.

**Cost.** Some 60 bytes for each edge in the order to refound and the new books. Speed was not measured.

**What is left.** Nothing is inherited if no such books answer, or if the refounding carries a later topology than the machine has. Each backup could hold a share of the secret, so that two give it back. That was not built.

**Tests.** `TestARefoundedHomeChecksCopiesWithTheKeysOfSurvivingBooks`, `TestFoundersInheritOnlyTheLastGenerationsKeysFromMachines`, `TestKnownIssueABackupsKeyForgesACopyIfNoBooksOutliveItsHome`.
