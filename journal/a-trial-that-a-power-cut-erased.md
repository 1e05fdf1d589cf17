# A trial that a power cut erased

Two seeds of a sweep failed with `ledgers-differ`. Their causes are unrelated.

## Seed 9245000048: a fault of the product

A cluster of one was started on an old copy of a cleanly closed folder. Its replicas went on trial, as they should.
The edge log then saved a frame, which makes the folder count as the node's own. The power failed before one replica had saved that it was on trial.
The next start saw neither a copy nor a trial, and led from the old ledger. That could have granted capacity twice.

The node already holds the edge's first write back until each replica that has written something has saved it. That was enough while copies were discarded,
since a tombstone is written as the node opens. A moved replica writes only in its first flush, which follows the edge's, so nothing was held back.

A moved replica now holds the edge back from the start. A move takes one more sync. `TestAMovedReplicaIsStillOnTrialAfterAPowerCutAtItsFirstStart` fails without that.

## Seed 9403001142: members that forget together

No move is involved in the failure, and nothing was changed for it.

1. All three nodes of a cluster had been given to new machines. The old ones were powered off for a refounding, and booted again as it was ordered.
2. Both machines of node 0 founded the steward under the same replica id. So did the new machine of node 1 and the old one of node 2.
3. The other machines of nodes 1 and 2 answered that they had no replica, just as an emptied member does.
4. Each machine of node 0 heard from one founder and one empty machine, and formed a majority with that founder. There were then two ledgers, and each could have granted the whole capacity.

That is the documented case in which one member is cloned and a second is emptied. Chaos refuses a refounding while most founders run twice, but here the old machines booted after that check.
Nobody cloned a disk, though, and the operator attested nothing false, since `refound` allows a replaced machine to have been rebooted.
The rules for founding and for probes that allow this are the same in release f8b4096, by reading; the story was not run on it.

A steward of one is safe from this, because only the process that took the order founds it. Doing the same for larger stewards would need the order to name each founder's process. That was not built.
