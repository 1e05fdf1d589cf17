# A call that awaited a connection passed for a late one

**This fix has been undone,** with its tests, since [it revived released ids](a-call-that-never-left-revives-its-id.md).

**Found by** a model tester, on real processes, in [the fix for a call that began in an outage](a-call-begun-in-an-outage-passed-for-late.md). No release had it.

**How it showed.** A Go Reserve began while its edge's machine was off. The edge returned on an empty disk, and barred it for a minute.

**Cause.** That fix needed the early attempts to fail. A machine that is off refuses no connection, so gRPC held the first attempt until the edge was back, and it was dated by its beginning.

**Fix.** An attempt is dated when it has its connection. gRPC asks a call's credentials for their headers just then, before it sends anything (`createHeaderFields` in its HTTP/2 client), so the date poses as those.
A shared batch passes its own moment on to its calls. If gRPC ever stopped asking, the date would be the earlier one, which is safe.

**Cost.** A few allocations for each Reserve and batch. Nothing was timed.

**What is left.** An attempt that was written to an old connection of the dead machine may have arrived, so its call keeps that date.

**Test.** `TestACallThatAwaitsAConnectionIsDatedByThat`, in which all 20 calls were barred before.
