# An edge that was added after a refounding waited for its backups

**Found by** a model tester, on real processes.

**How it showed.** Its first start waited for a backup that was not installed, for all of the 45 s watched.

**Cause.** A refounded home took every edge without an account for one that it had forgotten.

**Fix.** The plan notes which generation an edge's home had when the edge got it. That generation knows all of the edge's runs, as a first one does. An empty record alone still proves nothing. An edge whose log has a number of an earlier generation counts as forgotten anyway, since a refounding may have undone the plan that first added it.

**Cost.** One field in the plan, from feature version 7. An edge that is added before `finish-upgrade` waits as it did.

**Test.** `TestAnEdgeThatIsAddedAfterARefoundingWaitsForNoBackup`. The tester's case now stops early, in the minute for which an edge rejects undated Reserves after a lost disk. With that minute waited out, it fails before the fix and holds after.
