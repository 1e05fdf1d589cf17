# The events of a run that went on alone were dropped as forged

**Found by** a model tester, on real processes of 0.9.0.

**How it showed.** An edge with steward machines rebooted while cut off, and confirmed 20,000 admits. Much later it lost its disk. Of those admits, 14,000 had no event, although both backups held them.

**Cause.** Only home and the boot mark had the secret that proves a volume, so that run's volumes had no proof.

**Fix.** The edge [keeps the secret on its own disk](../events-on-any-disk.md#the-key-of-a-run-that-goes-on-alone).

**Cost.** One small file, from feature version 9. Volumes that were made without a proof do not get one.

**Test.** `TestTheEventsOfARunThatWentOnAloneOutlastALaterLostDisk`.
