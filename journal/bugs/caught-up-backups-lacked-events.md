# Backups that read as caught up lacked events

**Found by** a model tester, on real processes.

**How it showed.** After a cut of 14 s both backups were `caughtUp`, with 1 of 12 volumes. A lost disk took 21,000 of 52,000 events.

**Cause.** `caughtUp` went by the log alone. A volume was offered once, and otherwise only with the next inventory, 30 s later.

**Fix.** The edge asks each backup what it has within 2 s of a new volume, repeats a question that gets no answer, and offers again what is missing. `caughtUp` needs [that answer](../safe-elsewhere.md).

**Cost.** One question and answer for each backup and volume, and at most one every 2 s. `caughtUp` comes up to a second after the last volume has.

**Test.** `TestABackupThatIsCaughtUpHasTheEventsOfACut` and `TestABackupThatGetsNoVolumeIsNotCaughtUp`.
