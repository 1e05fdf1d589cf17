# Each failed write cost a segment

**Found by** a model tester.

**How it showed.** About 200 passing failures grew a member's log from 1 MiB to its whole disk, and it never saved again. Forty made an edge refuse new ids.

**Cause.** After each failure the log left the rest of its segment unused, which compaction does not see.

**Fix.** It leaves one segment so between trims. After that it stays until twelve tries in a row have failed.

**Cost.** A second bad place holds writes up for about 3 s.

**Test.** `TestPassingFailuresDoNotGrowALog`.
