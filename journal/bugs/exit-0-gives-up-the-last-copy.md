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

**The 10 s were a hole.** In a model tester's random walk an edge lost its disk, and both of its backups stopped with 0 within 3 s and were swapped. Its reservations were gone.
A stopping keeper now asks each edge for a new shipment, and believes only that. A stop takes up to 2 s longer if one has just died. The row "it has just died" of the test below failed before.
Another model tester had a shipment from before the call pass for its answer (`stale-shipment-answers-the-call.py`). An answer now says that it is one, and `TestAShipmentFromBeforeAStopDoesNotShowThatItsEdgeRuns` fails without that.
A third paused the backup for 11 s first (`long-pause-skips-the-call.py`). The edge no longer counted as running, so it was not called, and a queued shipment was believed. Every edge that was last known to run is now called,
which costs a stop 2 s beside a dead one. `TestAShipmentThatEndsALongSilenceDuringAStopDoesNotShowThatItsEdgeRuns` fails without that.

**Tests.** `TestABackupThatConfirmsACloseWhileItStopsExitsWith4` in `verify/e2e`. `TestABackupThatStopsSaysIfItsEdgeIsNotRunning` and `TestTheEdgeOfAClusterOfOneSaysToKeepItsFolder` in `internal/lab/sim/rig`.
`TestAnEdgeStopsCleanlyAfterItsLogsReaderHasGone` stops a cluster of one, and now demands 4 where it demanded 0.

**What that shook loose.** The extra messages moved a story by 4 ms, and `TestAPowerLossDuringARestartRevivesNothingThatWasAdmittedAndReleasedInIt` failed. It allows a Release 1 s, and had passed with 993 ms.
With a steward away, a new run could admit at once, but release only after a backup's lazy sync. A run's first shipment to a backup that knew the edge now asks for a prompt one, and the test is unchanged.
Asking that of every backup, as at a founding, is needless, and moved the timing of every story. Four other tests then failed, and only one was traced: its helper ignores a proposal that a leader of 4 ms may refuse.
