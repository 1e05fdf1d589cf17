# Feature version 9 keeps 0.9.0 out by the stamp

**The problem.** After `finish-upgrade`, the last release must refuse a folder before it changes anything. 0.9.0 would refuse the plan's log, but it reads that only after it has replayed the journal into the other logs.

**The choice.** The stamp's format already kept out the releases before 0.9.0, as a flag. It is now a `Cutoff` with three values, and the third keeps out 0.9.0. The stamp follows the plan by up to 0.5 s. In that time 0.9.0 still refuses, one step later.

**Rolling from 0.8.0 ends by itself.** A node offers its own version of the peer protocol and the one before, so this release does not meet 0.8.0. The test of a node that was upgraded too soon had expected them to meet. It now goes back to 0.8.0 twice, and joins after 0.9.0.

**Chaos** begins seven of eleven upgrades at version 8, and the rest at 7, which a cluster still runs at after an upgrade in one stop. Upgrades from 8 may have pairs, tenants, outages and a journal, which no upgrade had before.

**What that cost.** One planted bug shows only after a break at version 7. Chaos had named it `overdrawn`. With the fewer seeds at 7 it showed in 3 of 5,000, each time as `unbacked-quota`, which is the check at its cause. It now has a story, `TestWhatWasConfirmedWithoutAMarkStillCountsAfterARestart`.
