# An old disk overbooked beside its backups

**Found by** chaos seed 800025297, and by a model tester on real processes.

**How it showed.** A trusted disk was restored, and booted while the steward machines were away. Both backups were in reach and knew better. The edge went on alone, called live reservations `not_found`, and booked 15 Gbps on a link of 10.

**Cause.** With steward machines a start asked no backup before home had answered, since it lacked the key to check their word. It never asked the other half of a pair.

**Fix.** It always asks. A word that it cannot check [makes it wait for home](../asking-all-who-may-know.md#a-word-that-cannot-be-checked). The seed passes with that change alone.

**Cost.** A stolen backup can make an edge wait for its home, if that edge's disk lacks the secret of its key.

**Tests.** `TestAnOldDiskWaitsForItsHomeBesideABackupThatKnowsBetter`, `TestAnOldDiskHeedsAnotherHalfThatKnowsBetter`, and chaos's `putBackAlone`.
