# A full leader lost events beside its standby

**Found by** a model tester, on real processes of 0.9.0.

**How it showed.** Other files filled a leader's disk. An export was told that 82,500 of 300,200 events were gone, although the standby had them all. In a site that was cut off, 54,959 of 360,000 confirmed changes had no event at either half.

**Cause.** Readers were served only from the leader's disk, and a volume that had no room there was offered only to the backups.

**Fix.** A reader [borrows volumes from any peer](../events-on-any-disk.md), and the standby is offered them too. The log and the callers wait for a standby that is saving one. A standby that stops with volumes which its leader lacks now says that its folder is needed.

**Cost.** On a leader's full disk, a compaction waits up to 250 ms for the standby to ask for a volume, and up to a second for it to be saved. A disk with room pays nothing.

**Tests.** `TestAFullLeaderGivesReadersTheEventsThatOnlyItsStandbyHas`, `TestAStandbyKeepsTheEventsThatItsLeaderHasNoRoomFor`, `TestAStandbyThatStopsWithEventsThatItsLeaderLacksSaysSo`, `TestAReaderGetsPastTheEventsOfPeersThatStaySilent`.
