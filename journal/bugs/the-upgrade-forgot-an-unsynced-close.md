# The upgrade forgot an unsynced close

In a few runs in a hundred, the test that kills a cluster of 36f29d99 and upgrades it found one edge fenced. Its boot mark listed one end, which was none of the log's.

That release puts a closing run's unsynced frames into the boot mark, lists only the last of them as an end, and writes them again at its next start. The migration did not.
When `up` is killed, an edge can begin to stop just before it is killed too. That this was the cause is inferred from the mark's shape, since no failing folder was kept.

The migration now adds those frames. `TestACloseThatOnlyTheBootMarkHasIsConverted` checks that, and 78 runs of the upgrade then passed. The fault is rare, so that is weak evidence.
