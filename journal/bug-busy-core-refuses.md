# A busy core refused calls that it should only have slowed

**Found by** model testers: `busy-core-refuses` in ../shared/bugs/clients. [A queue](bug-load-is-refused.md) had fixed it, and was [taken out](bug-calls-wait-for-room.md).

**How it showed.** With 60 unary calls under way on each of 64 connections, 53,267 of 478,003 got `resource_exhausted`, and so did 16 of a quiet caller's 107. The disk was no limit.

**Cause.** A connection waited for a turn only after a slice of its own. All that woke at one look at the network therefore took a slice each before the next look, which is the one that finds the finished sync.

**The fix.** From three quarters of the load limit on, a connection that wakes waits for a turn before it is served. A turn is one look at the network, so answers leave between any two connections.

The queue waited for *room*, which a slow disk can withhold for any time, and it held decoded calls. A turn waits for no answer. A connection still gets a slice in every round, holds only its 8 KiB,
and at a slow disk is refused at once as before. I first planned a budget of waiting for each window of bytes. It was not needed, since room was never what the busy core lacked.

**Figures.** None of about 450,000 calls is refused, in two runs, and none of 285,086 on 1,000 connections. `queued-batches-kill-edge.py` and `queued-reserve-outlives-release.py` still hold.

**Test.** `TestConnectionsThatWakeTogetherLetAnswersLeave`.

**Cost.** Near the limit a quiet caller waits for one round of the busy connections, where it was served at once or refused.
