# An older copy needed no tags

**Found by** a model tester, who read [what a stolen key keeps](../what-a-stolen-key-keeps.md).

**How it showed.** An edge got its key at `finish-upgrade`. At any later time, a backup could offer a copy that claimed to end before that. The edge restored it unchecked if its own disk and its other backup's were lost.

**Cause.** An honest backup may have missed the key, and nothing recorded that none had.

**Fix.** Once every listed backup has synced a whole copy that reaches the key, the edge lists the key as `Covered`. A start then checks every copy.

Checking every copy from the first was built, and undone. One of the test's two histories then lost a confirmed reservation: its only copy was at an honest backup that had missed the key.
So the gap stays while a backup is away, or if a thief has its key by then and never confirms. `status` names such a backup.

**Cost.** One field, and one more list for each edge after an upgrade. If a backup's disk is put back to before the key, its copy is called forged and done without.

**Tests.** `TestACopyFromBeforeTheKeyIsTakenOnlyWhileABackupMayHaveNoOther`, `TestKnownIssueAnOlderCopyNeedsNoProofUntilEveryBackupHasANewer`.

**A second reading,** by another model. Upgrades from 0.7.0 on real processes, with disks lost before, during and after `finish-upgrade`, kept every reservation and event. That includes an only copy at a backup which had missed the key.
The attempt was real, but it does not show that no fix exists. A start could wait in both histories, until an operator accepts the unchecked copy. There is no such order yet.

**Since [7 is the lowest version](../lowest-version.md).** No cluster now runs with a key that its backups can read, so the time until an operator's `finish-upgrade` is gone.
On the folders of 0.7.0, and of 0.8.0 at version 5, every key was `Covered` 650 ms after the start in the simulator. The gap stays for as long as a backup is away then, and after the first steward machines or a refounding that no books survive. The order to accept an unchecked copy has still not been built.

**Another attempt,** by a model tester. Tagging the old copy again is what the restatement does already, and it cannot reach a backup that is away. So I had the edge list `Covered` as soon as any one backup has a tagged copy, which takes from a thief the power to keep the gap open.
`TestACopyFromBeforeTheKeyIsTakenOnlyWhileABackupMayHaveNoOther` then lost its confirmed reservation, whose only copy was at the honest backup that had missed the key. That was undone.
