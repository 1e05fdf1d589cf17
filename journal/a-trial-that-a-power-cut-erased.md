# A trial that a power cut erased

Two seeds of a sweep failed with `ledgers-differ`. Their causes are unrelated.

## Seed 9245000048: a fault of the product

A cluster of one was started on an old copy of a cleanly closed folder. Its replicas went on trial, as they should.
The edge log then saved a frame, which makes the folder count as the node's own. The power failed before one replica had saved that it was on trial.
The next start saw neither a copy nor a trial, and led from the old ledger. That could have granted capacity twice.

The node already holds the edge's first write back until each replica that has written something has saved it. That was enough while copies were discarded,
since a tombstone is written as the node opens. A moved replica writes only in its first flush, which follows the edge's, so nothing was held back.

A moved replica now holds the edge back from the start. A move takes one more sync. `TestAMovedReplicaIsStillOnTrialAfterAPowerCutAtItsFirstStart` fails without that.

## Seed 9403001142

No move is involved. [founding-once.md](founding-once.md) has it.
