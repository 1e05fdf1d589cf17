# One dropped sync lost a volume

**Found by** a model tester, on real processes over a drive that drops one sync. 0.9.0 has it too.

**How it showed.** After a reboot, a cluster of one on a trusted disk lacked 16,700 of 250,200 events.

**Cause.** A volume had one sync, since the backups have it too. But an edge may have none, and its log drops the events all the same.

**Fix.** Where the log has two syncs, each part of the edge's own volumes is written and synced twice. So is the slot with its secret.

**Cost.** On a trusted disk without `trust_sync`, those volumes take twice the writes. That is two or three more syncs for each 16,000 events, and none is on a request's path. It was not timed, since the machine was busy.

**Tests.** `TestAVolumeThatIsWrittenTwiceOutlastsOneDroppedSync`, `TestAnEdgesVolumeIsWrittenTwiceWhereItsLogHasTwoSyncs`.
