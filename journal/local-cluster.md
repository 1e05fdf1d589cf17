# Faults for a local cluster, and none for production

## The problem

`headroom fault` must cut and pause real processes without root, while a production node accepts no such command.
Several clusters start at once on one machine during tests.

## Choices

These were reasoned through, not measured.

- **Orders go over the child's standard input.** An admin call behind a flag would leave a fault handler on every
  production port. A pipe exists only if the parent made it, and its closing ends the child. A paused child cannot see
  that, so the kernel is asked to kill it with its parent.
- **A cut is told to both sides.** Telling only the target is less work, but a target that is paused would let queued
  messages through as it woke.
- **Ports are claimed in blocks**, by listening on each block's first port. Probing alone races with other clusters, and
  loses a killed edge's port. Holding each port in the parent would stop a killed edge from refusing connections.

## Does the handoff test prove anything?

It pauses a holder or a leader with messages still unsent, waits for the reclaim, and wakes it with requests queued.
I removed the edge's horizon check to see. The judge found the link overbooked in only 4 of 6 runs, presumably because in
the others the edge heard of the reclaim before it read its queue. So each case now also wakes the victim cut off.
With the check removed, that way failed in 9 of 10 runs, and the connected way in 3 of 10.
