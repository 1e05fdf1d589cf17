# A connection that had stalled was never replaced

**Found by** a model tester: `replaced-hung-machine-never-joins` and `stalled-connection-is-kept` in the `stewards` cases.

**How it showed.** The replacement of a hung steward machine was still no member after 170 s, and an edge whose one flow had stalled in a proxy stayed cut off. In both cases any new connection worked.

**Cause.** Only `TCP_USER_TIMEOUT` ended a connection, and a kernel goes on acknowledging for a hung process or a stuck proxy. A node dials only when it has no connection.

**Fix** (`peer/stall.go`). Every 4 s, a connection that was written to and not heard from is asked for a sign of life. If 4 s more bring nothing, it is closed. A connection that is idle, or that carries answers, gets no extra message.

Two simpler rules were rejected. Closing connections when a node's address changes cuts off a running node just before it hears of the change, and does nothing for the proxy. Closing on silence alone, with no question asked, would restart a long one-way transfer on a slow line for ever.

**Cost.** A process that is paused for over 8 s has to shake hands again when it resumes.

**Tests.** `TestAHungNodesReplacementIsReached` and `TestAConnectionThatIsOnlyWrittenToIsKept`, in `internal/host/peer`.
