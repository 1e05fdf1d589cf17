# A flipped bit in a volume's label skipped events

**Found by** a model tester.

**How it showed.** An export lacked 256 or 512 events and told of no gap. Both backups replaced their sound volumes with the damaged one.

**Cause.** The checksum covered the data, and not the label that says which events those are.

**Fix.** The label has its own. A volume that fails it is fetched again, or is a gap. A label from before feature version 7 has none, so it is compared with the volume's last event, with the next volume and with the events in memory. One that its own data belies is told as a gap.

**Cost.** Some ten bytes for each volume, from feature version 7. A reader of an earlier volume scans it twice (not measured).

**Test.** `TestNoFlippedBitChangesWhatAVolumeSaysOfItself` and `TestNoFlippedBitInALabelWithoutAChecksumHidesAnEventInSilence`.
