# The last revision of a restored log passed for its tail's

Found by chaos, in [the refused work](../the-refused-work.md).

An admit was the last record before a break, so its revision shared a tick with the tail. Once the reservation had been modified, a late call that named that revision got `data_loss`.

**Fix.** A Modify leaves a lasting tombstone for such a revision, which says that the log has had it. A revision that was replaced within that same tick, before the break, can still get `data_loss`.

**Cost.** One tombstone for each such reservation. No format changes.

**Test.** `TestTheLastRevisionOfARestoredLogIsNotTakenForItsTails`.
