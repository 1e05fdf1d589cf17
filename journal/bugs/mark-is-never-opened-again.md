# A boot mark that could not be opened was given up for good

A model tester left this as a lead, and we confirmed it by reading and with a unit test.

A node that could not open its mark at the start, as when `/run` was full for a moment, warned and ran without one. It never tried again, although it does rewrite a mark that is swept away later.
A crash weeks afterwards then cost what a power loss does, which on an untrusted disk is a fence. An earlier process's mark could also lie there all that time.

`bootmark.Open` now returns such a mark empty and lost, so the node's entries gather in it, and the watcher that runs every second writes them once it can. That replaces any earlier mark.
The start itself still counts as one after a reboot. What was read of an old mark is dropped, since this process did not heed it.

`TestAMarkThatCannotBeOpenedAtTheStartIsWrittenOnceItCan` fails without the fix. It costs a failed try each second on a machine that has no place for marks.

Another lead came to nothing. When only the replica's log of a steward's leader stopped saving, in the simulator, another member led within the first refill, and none of 20 was refused.
