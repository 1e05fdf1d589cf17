# A silent standby was called paired

**Found** by a model tester, on real processes. [The sounding of home](a-leader-acted-without-hearing-home.md) caused it.

**How it showed.** A standby froze while the edge's home was away. Twelve seconds later its leader still said `paired`, and `headroom_paired` was 1.

**Cause.** A leader stopped counting as paired when it asked to go on alone. That question now waits for home's answer to the sounding, which never came.

**Fix.** It also stops counting as paired while that question is due. That costs nothing.

**Test.** `TestALeaderThatAwaitsItsHomeDoesNotCallASilentStandbyPaired` failed before.
