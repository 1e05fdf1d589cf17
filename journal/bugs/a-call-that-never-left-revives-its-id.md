# A call that never left revives its id

**Open.** **Found by** a model tester, on real processes, in the fixes for calls that [began in an outage](a-call-begun-in-an-outage-passed-for-late.md) or [awaited a connection](a-call-that-awaited-a-connection-passed-for-late.md).

**How it shows.** A Go client's packets to a running edge were dropped, and it began 300 Reserves. Another caller reserved and released those ids while the edge was cut off from its backups. The edge came back on an empty disk, the calls connected, and all 300 ids were live again.
When the requests had arrived and only their answers were dropped, none of 300 came back.

**Cause.** A call is dated by its first attempt that found a connection. Neither the client nor the new process can tell whether the edge was off until then, or only out of this client's reach.

**Why it stays.** To date a call by its beginning stops this, and was the rule before those fixes. It barred every call that began while the edge was down.
Its caller then makes a new call, which revives the id just the same. So does one that was only slow to begin its call. In each case a caller is told that it holds the reservation.

**Test.** `TestKnownIssueACallThatFoundNoConnectionBeforeALostDiskPassesForNew` shows the client's part.
