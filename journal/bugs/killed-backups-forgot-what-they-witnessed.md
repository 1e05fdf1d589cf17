# Killed backups forgot what they had witnessed

**Found by** a model tester, on real processes.

**How it showed.** Three steward machines and an edge went back to a snapshot that was seconds old, and its backups had been killed meanwhile. 1,400 Mbps were booked on a link of 1,000.

**Cause.** A backup saved what its edge had witnessed only every 10 s.

**Fix.** It is saved at once, with one write under way at a time.

**Cost.** Up to one more small sync at each backup for each grant to its edge. It was not measured.

**Test.** `TestBackupsStillBearWitnessAfterACrash`.
