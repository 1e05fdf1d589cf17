# A deadline that a fast leader had set was not renewed

**Found by** chaos, in a build where every seed had standbys, which had no part in it. Four of seven wall clocks booted 5.7 s fast. A steward then freed the short part of the quota of two edges that were in touch with it.

**Cause.** A deadline has two parts: a horizon by the calendar, and a reading of the steward's stopwatch. A leader with the fast time set both. The next leader had the true time, and judged whether a renewal was worth an entry by the horizon alone, which already lay far enough ahead.
So the stopwatch's part ran out, and with it what the edges could admit. When a fast leader returned, both parts had passed.

**Fix.** A renewal is made when it would move either part. That can only put a deadline off.

**Test.** `TestADeadlineThatAFastLeaderSetIsStillRenewedByTheStopwatch`. The seed was not replayed with the fix.

**What is left.** The simulator's checker compares a stated horizon with the true time. If such a history had an edge that was really silent, it would call the reclaim early, although the edge had counted the same stopwatch.
