# The end of a compaction waited for the standby

A backup that is being refilled goes on needing a compaction until it is sent the frame that ends one, the trim. So no other compaction began while *the last* frame in flight was a trim.
That was enough while one frame was in flight. A model tester read every such assumption after a leader had begun to [run ahead of its standby](../standby.md#running-ahead-of-the-standby), and found that this one was wrong in both directions.

| History | What happened |
| --- | --- |
| The standby is slow, and a call's frame follows the trim. | The backup still needed a compaction, so another began. A standby that stalled for 200 ms had a small log restated 51 times, once for each call. Each copy stays in memory until the standby has it. |
| The trim is the last frame, and waits for a standby that crashes before it has the refill which that trim ends. | The second refill waited for the trim, and the trim for the second refill. Any call's frame would have ended that, but after a second the leader takes no calls. A site that was cut off stayed down, although its halves heard each other. |

No answer was wrong, and with home in reach the second ends when the leader is freed of its standby. So chaos had seen neither.

Now any trim that the backups lack holds their next compaction back, and none holds back the standby's. Mending only the first would have made the second commoner.
`TestALeaderThatRunsAheadRestatesItsLogOnceForABackup` and `TestACutOffLeaderRefillsAStandbyThatHasLostARefill` failed before.
