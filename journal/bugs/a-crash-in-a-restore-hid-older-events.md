# A crash in a restore hid older events

**Found by** a model tester, by reading the code.

**How it showed.** An edge lost its disk, and crashed while its volumes were coming back. A reader then got 4,957 of 24,000 events and no error, although both backups had them all.

**Cause.** A start had readers wait for the backups only if the disk had no volume at all. An old disk has some too.

**Fix** (`OpenArchive` in `edge/events/archive.go`). They wait whenever the disk lacks any of the edge's events, since it cannot tell which of those are just too old.
The cost is that for up to 10 s after a start with a dark backup, a reader with no cursor or too old a one gets `unavailable`.

**Test.** `TestAReaderWaitsForVolumesThatWereStillToComeAtACrash` fails without it.
