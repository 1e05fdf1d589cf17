# An unread volume was called gone

**Found by** a model tester.

**How it showed.** A drive failed to read one volume for 12 s. An export was told `NOT_KEPT`, and skipped 5,600 events that the edge served again seconds later.

**Cause.** Readers waited for 10 s, although the shelf went on trying. In the end it erased the file.

**Fix.** A reader waits for up to an hour at a gap that such a volume may fill. The volume is never erased, and a stop exits with 4 unless it is known to have been fetched again.

**Cost.** A volume that never reads, and that no backup has, holds a reader up for that hour. Waiting for ever would cost it the later events too.

**Test.** `TestAReaderWaitsOutAReadErrorOfAMinute` and `TestAVolumeThatCannotBeReadMayBeTheOnlyCopy`.
