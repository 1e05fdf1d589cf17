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

**What is left.** Nothing is inherited if no such books answer, or if the refounding carries a later topology than the machine has. 

Each backup could hold a share of the secret, so that two give it back. That was not built: a thief's false share makes both copies fail, and nothing says which backup lied.

**A second attempt** kept the secret in the edge's folder, where `cert issue` could put it again. In a prototype the secret came from the node's number, and a start whose refounded home had no key demanded tags under it.
The thief's story then kept the promise, and the simulator's other stories about keys and copies still passed.
But a new honest story lost acknowledged reservations in 2 seeds of 2, and passed without the prototype. There an edge loses its disk, steward machines take over, and its home is refounded. Its genuine copies have no tags, and were called forged.
A rescue would do the same, since the new folder cannot make the old secret. That trades a loss which needs a thief for one which needs none, so it was not kept.
To finish it, the [signed plan](../signed-plans.md) could state for each edge the hash of a secret under which all of its copies are tagged. Something must then withdraw that statement before the edge runs with any other secret.

**Tests.** `TestARefoundedHomeChecksCopiesWithTheKeysOfSurvivingBooks`, `TestFoundersInheritOnlyTheLastGenerationsKeysFromMachines`, `TestKnownIssueABackupsKeyForgesACopyIfNoBooksOutliveItsHome`.
