# A busy core refused calls that it should only have slowed

**Found by** model testers: `busy-core-refuses` in the `clients` cases. [A queue](load-is-refused.md) had fixed it, and was [taken out](calls-wait-for-room.md).

**How it showed.** With 60 unary calls under way on each of 64 connections, 53,267 of 478,003 got `resource_exhausted`, and so did 16 of a quiet caller's 107. The disk was no limit.

**Cause.** A connection waited for a turn only after a slice of its own. All that woke at one look at the network therefore took a slice each before the next look, which is the one that finds the finished sync.

**The fix.** From three quarters of the load limit on, a connection that wakes waits for a turn before it is served. A turn is one look at the network, so answers leave between any two connections.

The queue waited for *room*, which a slow disk can withhold for any time, and it held decoded calls. A turn waits for no answer. A connection still gets a slice in every round, holds only its 8 KiB,
and at a slow disk is refused at once as before. I first planned a budget of waiting for each window of bytes. It was not needed, since room was never what the busy core lacked.

**Figures.** None of about 450,000 calls is refused, in two runs, and none of 285,086 on 1,000 connections. `queued-batches-kill-edge.py` and `queued-reserve-outlives-release.py` still hold.

**Test.** `TestConnectionsThatWakeTogetherLetAnswersLeave`.

**Cost.** Near the limit a quiet caller waits for one round of the busy connections, where it was served at once or refused.

## On a core that other programs want too

The case then failed once on a loaded machine. With one or four spinning processes on the edge's core it failed in five runs of six, with up to 5,657 of 112,456 calls refused. There were two causes.

- **The edge asked whether it was busy only as it read a slice.** A trace showed dozens of connections that each read theirs in a calm, submitted one call, and stopped, as they would behind the node's lock. They then all went on with no turn, from a load of 800 to the limit.
  A slice now waits for its one turn whenever the edge is found busy, at any frame, and above TLS too.
- **A turn does not run the thread that syncs.** The edge stops yielding its core when yields feed another program, so a look at the network can find no answer. A turn now sleeps while the edge is busy.
  A slow disk looks the same, so these naps take at most a quarter of the time, and 50 ms on end. Connections are thus read at three quarters of their former pace or more, and no call waits for room.

Naps alone left five runs of eight failing, and the earlier turn alone three of six. Yielding at every turn let under 5,000 calls through in a minute.
With both, none of 25 runs has a refusal: 12 beside four spinning processes, eight beside one and five beside none.

**Tests.** `TestTheRestOfASliceWaitsForAnswersOnceTheEdgeIsBusy` fails without either half. `TestAStalledDiskLeavesConnectionsThreeQuartersOfTheTime` holds the naps to their budget.

**Cost.** At a slow disk the first refusal comes up to 50 ms later. A core that is so crowded that syncs wait for longer than the budget counts as a slow disk.
