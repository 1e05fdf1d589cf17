# A call that never left revives its id

**Found by** a model tester, on real processes, in the fixes for calls that [began in an outage](a-call-begun-in-an-outage-passed-for-late.md) or [awaited a connection](a-call-that-awaited-a-connection-passed-for-late.md).

**How it shows.** A Go client's packets to a running edge were dropped, and it began 300 Reserves. Another caller reserved and released those ids while the edge was cut off from its backups. The edge came back on an empty disk, the calls connected, and all 300 ids were live again.
When the requests had arrived and only their answers were dropped, none of 300 came back.

**Cause.** A call was dated by its first attempt that found a connection. Neither the client nor the new process can tell whether the edge was off until then, or only out of this client's reach.

**Fix.** Those fixes are undone, so a call is dated by its beginning again. The tester would have kept them: the caller of a barred call makes a new one, which is admitted just the same.
But that caller chooses to, after an answer. The client should not, and a wrong answer is worse than a refusal.

**An option that was not built** dates a call afresh only if its first connection was refused. The edge may still start, release the id and lose its disk between two attempts.

**Cost.** A call that begins while its edge is down with a lost disk is barred for the minute. That is a known issue again.

**Test.** `TestACallThatFoundNoConnectionBeforeALostDiskIsNotNew`.
