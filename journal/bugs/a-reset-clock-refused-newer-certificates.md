# A reset clock refused peers with newer certificates

**Found by** a model tester of [the fix for a reset clock](one-reset-clock-deadlocks-a-blackout.md), on real processes.

**How it showed.** An edge booted 20 years slow, among peers whose certificates were 60 days newer than its own. It still gave `unavailable` after 20 s.

**Cause.** It judged peers by the day of its own certificate's issue, on which theirs had not begun.

**Fix.** A caller's certificate that the cluster's authority signed moves that day forward. A clock that has not been reset ignores it.

**Cost.** A certificate that was issued by a clock far ahead can make such a node take the others for ended, until its own clock is put right.

**Test.** `TestANodeWhoseClockWasResetLearnsTheDateFromACallersNewerCertificate`.
