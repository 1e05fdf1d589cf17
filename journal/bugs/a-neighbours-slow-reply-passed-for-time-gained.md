# A neighbour's slow reply passed for time gained

**Found by** the audit's trial `dark-backups`, once, on crowded cores.

**How it showed.** For some seconds after an edge's lost disk, a `Get` just past an expiry gave `unavailable`: the wall clock had reached the expiry, and the stopwatch had not. Yet the machine had never rebooted.

**Wrong guesses.** That the restored copy lacked its sightings, and that the peers' round trips had left the downtime unmeasured. But all nodes of a trial share one stopwatch, which measures a downtime exactly.

**Cause.** That sharing was the cause, and the harm was done at an earlier restart. The log had two sightings with the same stopwatch's name: a peer's, which is short by the time that the ping took to arrive, and the node's own.
A restart in the same boot took the first for its own, and so counted the ping's delay as time that its clock had gained. A cluster's first pings wait for a handshake, and their sighting stays in the log for 10 s.
A build that printed the gain showed up to 11 ms in 12 restarts, and 175 ms in one. That is capped at 110 ms, just short of a leap, so the next start's few milliseconds made a leap of it.
That very edge then gave 21 such answers, up to 112 ms past the expiry.

The room was only kept longer, and only where two nodes share a machine.

**Fix** (`sight` in `clock/gap.go`). A node takes no sighting of its own stopwatch from a peer.

**Test.** `TestANeighboursSlowReplyAddsNothingToARestartInOneBoot` fails without it.
