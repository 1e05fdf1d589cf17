# A late hang-up parted a healed pair

Chaos seed 701602627 ended `stuck` at 0d1f05f0: "order has not lasted". A second after the faults had ended, a leader was told that its standby had hung up. The news was of an earlier process, and the bad network had delayed it. The leader began to go on alone, heard the standby 2 ms later, and began to pair again. Chaos looked just then.

The leader was right, since it cannot know which process a hang-up is about. The real transport reports one only while it has no connection, so the simulator is the harsher of the two, and stays so.

Chaos already spared a node whose own messages a fault was still holding up. It now also spares, in that one look, a pair that has just had a hang-up from a half which is running. It then demands order again, within the same minute.
`TestAPairMayPartWhileOrderIsAwaitedOnlyForALateHangUp` failed before, and shows that a pair which parts for any other reason still fails.
