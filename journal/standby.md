# A standby

When an edge's machine died, its sessions ended at their ttl, its quota stayed fenced, and its last admits went with its disk. Backups cannot mend that:
they lag by up to 100 ms, and a cut-off edge cannot know that one of them has replaced it. Only a copy that the edge waits for can take over by itself.

The aim was to add that as one more way to continue, with one log format and one verdict. The rules are in the comment of `edge/pair`.

## The shape

The standby writes the leader's frames into its own edge log, and replays them as they come. When the leader is gone it makes an ordinary start with that log.
Home's register gains the **holders**, which are the machines whose logs have all that was confirmed, and gives no other machine a run number.

| Question | Chosen | Weighed and not built |
| --- | --- | --- |
| Where the copy lies | In the standby's own log, and in its memory. | As a third backup. A takeover would then read, replay and rewrite the whole log, and would need a verdict on a copy. |
| The stream | A small one of its own, which shares the parts and the compaction's bases with the backups. | A second `backup.Shipper`. Most of that gathers, paces, tags and lists, and a standby wants none of those. |
| Reads | Every answer waits for a new frame, rejections included. So a paired read costs a sync on both machines. | A lease. A frozen virtual machine stops its clocks too, and would answer under it. A round trip with no frame would be safe, but needs a second queue of answers. |
| When the holders change | At the new run's check-in. | With the number. A start that then failed would have disowned the only other good log, and a standby would have to stop following before it asked, which stops a cut-off site. |
| What a crashed leader knows | Its pairing is in the boot mark, like its quota. | In the log. The request to go on alone would wait for a frame that the dead standby must sync. |
| Two that can only break | They compare ranks, and the longer log breaks. | Fetching the other's log, which is a second restore. |
| Who is the edge | The core maps a standby to its edge, and sends frequent answers to the machine that spoke last. | Always to both, which doubles a steward's statements. |

So a standby that suspects its leader goes on syncing its frames until it has a number. If home is out of reach, nothing has been given up.

## What the obvious rules miss

The first four were found by reasoning, and each has a switch in the [model](../verify/model/README.md#standby) that shows it.

- **A frame leaves before it is synced.** After a crash the same run may write another at that position. So a log's end is its position and the hash of its last frame.
- **A standby can forget that it took over.** It loses its disk, the old leader wakes, refills it and has a quorum again. So a machine without a fit log is refilled only once home has struck it off, which tells the old leader too.
- **A replaced standby comes back** with a sound, old log under a holder's name. So a pairing gives home a position, and the usual witness rule does the rest.
- **A refounded home has forgotten the takeover.** So a paired leader says nothing to stewards until the standby has synced the frame with that plan. The standby then asks no earlier home.
- **The model** joined two of those, after 12 million states: a leader that resumes would feed the replaced machine from the frames on its disk. The boot mark now keeps where the two paired.
  My first story for it passed without the rule, since a refill trims those frames away. It takes a moved, closed log.
- **Chaos** had a start break on the other machine's word that it had nothing, although that one had begun a run since. A start now forgets that word, and the other's silence, whenever home names a newer run.
- **Chaos** also found that a takeover renewed sessions which had given way, since refusals are kept in the boot mark. They now travel with the frames.
- **Real processes** showed that a hand-over dropped the answers in flight if either disk was slow. A closing run now gives those first.
- **A half that ran but could not begin a run held the other off for ever.** One fault was enough: the leader rebooted with a wrong clock, took the number, and said that it was starting.
  A stalled or full disk, or home lost after the number, did the same. Chaos heals every fault before it asks for service, so it saw none of them.
  Now a half without a trusted clock does not compete, and a run that is not checked in within 2 s stops its beats. A time-out on any start was not built: it would supersede a sound restore that is only slow.
- **A hand-over rejected the calls that were waiting for quota,** with most of their wait left. They are now sent to the next leader.

A start that never checks in may already have made volumes of a frame that the other machine lacks. So each run of a paired edge names its events afresh, and their sequences go on.
My first version did that again on resuming, and the archive then looped for ever on the repeated name.

## Figures

These are simulated times, with syncs of 0.4 to 0.8 ms. Nodes take no time to compute there, but for sliced work, which is paced by its count.

| Service returns after | With 2 to 2.7 ms a hop |
| --- | --- |
| A crash or a clean stop | 35 ms |
| A crash, with a million reservations | 146 ms, most of it to charge them to their links |
| A power loss or a pause | 490 to 640 ms |
| A stalled disk | 2.5 s, since a disk counts as stalled only after 2 s |
| The standby's silent death | 360 ms, and nothing is refused |

An empty standby of that million paired in 1.6 s.

| 6,000 calls a second, 50 to 100 µs a hop | p50 | p99 |
| --- | --- | --- |
| No standby | 0.90 ms | 1.43 ms |
| The next frame waits for both disks | 1.15 ms | 1.71 ms |
| The next frame waits only for the leader's | 1.23 ms | 1.91 ms |

Running ahead only makes a queue at the standby's disk. To repeat the last row, take `Mirror.Busy` out of `Frames.Commit`.

Silence is counted in beats of the listener and not in time, so a machine that was itself paused suspects nobody. The leader gives up after four and the standby after six, so a cut between them usually costs no takeover.

## What it does not do

- A leader that dies while unpaired is waited for, as any edge is. If an operator gives it up, the standby breaks.
- A site that is cut off stops if it then loses either machine, or if the leader reboots, or the standby on an untrusted disk.
- A deposed process reads its whole log again before it follows, and is refilled if it had written a frame that the other lacks.
- Two running machines with one standby's id disturb the pairing until one is stopped. Each may cost a takeover.
