# A backup could read its edge's secret

**Found by** a model tester, who was checking [what a stolen key keeps](../what-a-stolen-key-keeps.md).

**How it showed.** An edge tags its log so that no backup can alter a copy. The secret of those tags lay in each backup's folder, in release 0.7.0 too. So the tags stopped no thief who looked.
The tests altered copies, and never tagged them again.

**Cause.** The secret is part of the list of backups. That list is logged, and the log is what backups get.

**Fix.** From feature version 7, the log has the key without its secret. A start gets that from home, as before, and a process that resumes a run gets it from the boot mark.

`finish-upgrade` has each edge replace its key in three lists. The first withdraws the key, and home then gives it to no start. The second has no key, and the third the new one.
Dropping the key at once lost reservations: an edge that was cut off from home shipped under new tags, and its next start called both copies forged.

**Cost.** Two fields of the key, an entry in the boot mark, and one compaction of each log at `finish-upgrade`. Nothing is added to a decision. Speed was not measured.
In an upgraded cluster, a copy or events that claim to be older than the new key still need no tag. That is a [known issue](../../docs/known-issues.md#thieves-and-hostile-callers).

**Tests.** `TestNoCopyHoldsTheSecretThatItIsCheckedWith`, `TestAResumedRunsCopiesAreGoodAtEachStepOfAChangeOfKey`.
