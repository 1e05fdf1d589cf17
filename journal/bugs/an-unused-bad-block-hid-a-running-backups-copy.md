# An unused bad block hid a running backup's copy

**Found by** a model tester, on real processes. 0.9.0 has it too.

**How it showed.** One empty block of a copy went bad while its backup ran. The edge and its other backup lost their disks, and after 30 s the edge still waited for that copy.

**Cause.** Only a start read a log block by block.

**Fix.** A running log is read in that way too, once a whole file has failed. Its writer knows the last piece, so a bad block that held any still makes the copy unread, and never shorter.

**Cost.** None on a sound disk.

**Test.** `TestABadBlockHidesARunningLogOnlyIfItHoldsAPiece`.
