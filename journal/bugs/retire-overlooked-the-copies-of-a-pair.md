# `retire` overlooked the copies of a pair

**Found by** two model testers, on real processes of 0.9.0.

**How it showed.** A backup with the only copy of ten admits was retired without `--disk-lost`, while its edge's remaining half waited. And a silent standby was retired with ten reservations that no export had.

**Cause.** `retire` doubted an edge's word in two stages, and took it in all others. A half that stands by lists no backups, and so seemed to lack nothing. So did a replaced process, and a run that had gone on alone. A standby was let go as soon as its edge held no quota. Nor did it count that a standby had events for which its leader had no room.

**Fix.** Only a run that answers callers, and whose log its home has accepted, can spare another node's disk. That one rule serves for backups and standbys. Unless the edge's own node spares it, a drained edge's standby waits for the exports, as an edge does.

**Cost.** `retire` waits in those cases, or needs `--disk-lost`.

**Tests.** `TestASilentKeeperIsRetiredAtOnceOnlyIfEveryLogIsElsewhere`, `TestTheStandbyOfADrainedEdgeStaysWhileItMayHaveTheLastEvents`, `TestAStandbyStaysWhileItHasEventsThatItsLeaderHasNoRoomFor`, `TestADrainedEdgesStandbyStaysUntilTheExportsHaveWhatOnlyItHasRoomFor`.
