# The checker called two rightful breaks needless

Seeds 600005315 and 600007365 ended in `needless-break` at 3a16daec. The first guess was that both were faults of a pair. The second has no pair, and in both the edge had to break. The checker knew of each cause, and had lost track of it.

## An order that went with a clone

An operator declared that a running leader's disk had been put back. That is logged, and means "break, whatever the other half has", since the other half has followed the same log. The break waited for a backup that was stopped, and the machine was cloned meanwhile.
The clone read the order and obeyed it. It must: if it left the edge to the standby, a copy of a folder would undo a declaration.

Chaos told the checker of such an order when an image was put back on the same machine, but not when it went to a new one. It now does in both cases, and only for an image that was taken while the order stood.
`TestAnOrderToBreakGoesWithACopyOfTheDiskThatHasIt` shows both sides.

## A run that took its number late

An original had gone on alone, while its replacement broke as run 4. The original then reached home, took number 5 and continued. So the replacement's log was behind what the stewards had heard, and its next start broke.

The checker lets an edge's other machines break once whenever a new run leaves them behind. It did that when the original's run began, and the replacement's first break had used it up. But a run that goes on alone gets its place in the order only with its number.
The checker now does so then too, if that number is higher than any other run's. Three cases in `TestEachBreakAndEachExitNeedsAFault` show that a second break still fails beside an original that has no number, or an earlier one.

## A third: an order at a refounded home

Seed 701500855 ended in `worse-log` at 0d1f05f0. An operator had given up a dark half, and the empty one broke from a backup's shorter copy, as that order says it will.
An order names the newest run that was shown, and the checker ignored it if home had ever checked in a later one. But home had been refounded, so neither it nor the empty half knew of any run. The checker now counts only the runs of home's present generation.
`TestAnEmptyHalfGivesTheOtherUpAtARefoundedHome` failed before.
