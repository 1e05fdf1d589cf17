# Every stop exited with 0, and the disks that were then replaced held the only copies

**Found by** a model tester of the operator's tools, with `exit-0-gives-up-last-copy.py`.

**How it showed.** The manual says to throw a disk away if its node stopped with status 0. An edge and its two backups were stopped in one window, each with 0, and got new disks. None of 60 reservations came back.
The edge of a cluster of one also exited with 0, and lost all 60.

**Cause.** The status spoke only of the node's own log, and only if it had backups at all. It said nothing of the copies that the node kept for others.

**Fix.** Status 0 now means that the folder holds nothing that may be the last of its kind (`Node.Unbacked`). A keeper counts an edge as running for 10 s after a shipment in which it says that it runs and has read the copy.
An idle edge sends one every 5 s. A copy of any other edge makes the stop exit with 4, and names that edge. A retired node exits with 0, since `retire` has waited for its copies.

Asking the other backup whether it still has its copy would give 0 more often, but both could ask, hear yes and then be wiped. Marking only closed copies would miss an edge whose disk has died, and would need a new field on disk.

**Two faults in the first build,** found by a model tester of the change. The daemon asked before it drained its API, and meanwhile went on confirming closes, so three nodes that were stopped within 100 ms still all gave 0 (`exit-0-is-decided-too-early.py`). It now asks last.
And the keeper inferred "has read the copy" from the stream's run, which keeps a provisional name after a doubt, so that edge's backups gave 4 for ever (`backups-exit-4-after-a-power-loss.py`). The edge now says it outright.

**Cost.** A cluster of one exits with 4 at every stop. So do the backups of a dead edge, most nodes of a cluster that is stopped whole, and a backup that is stopped within 5 s of its own start.
An edge that died under 10 s ago still counts as running.

**Tests.** `TestABackupThatConfirmsACloseWhileItStopsExitsWith4` in `verify/e2e`. `TestABackupThatStopsSaysIfItsEdgeIsNotRunning` and `TestTheEdgeOfAClusterOfOneSaysToKeepItsFolder` in `internal/lab/sim/rig`.
`TestAnEdgeStopsCleanlyAfterItsLogsReaderHasGone` stops a cluster of one, and now demands 4 where it demanded 0.
