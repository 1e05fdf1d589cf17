# A standby

When an edge's machine died, its sessions ended at their ttl, its quota stayed fenced, and its last admits went with its disk. Backups cannot mend that:
they get a frame only once it is synced, and a cut-off edge cannot know that one of them has replaced it. Only a copy that the edge waits for can take over by itself.

The aim was to add that as one more way to continue, with one log format and one verdict. The rules are in the comment of `edge/pair`.
It was built once for 0.7.0, and left out of 0.8.0. Commit 17c7af15 has that version. This entry has its design, which stands, and then [the joins](#the-joins) to what the edge has gained since.

## The shape

The standby writes the leader's frames into its own edge log, and replays them as they come. When the leader is gone it makes an ordinary start with that log.
Home's register gains the **holders**, which are the machines whose logs have all that was confirmed, and gives no other machine a run number.

| Question | Chosen | Weighed and not built |
| --- | --- | --- |
| Where the copy lies | In the standby's own log, and in its memory. The journal saves it as it does any edge's log. | As a third backup. A takeover would then read, replay and rewrite the whole log, and would need a verdict on a copy. |
| The stream | A small one of its own, which shares the parts and the compaction's bases with the backups. | A second `backup.Shipper`. Most of that paces, tags and lists, and a standby wants none of those. |
| Reads | Every answer waits for a new frame, rejections included. So a paired read costs a sync on both machines. | A lease. A frozen virtual machine stops its clocks too, and would answer under it. A round trip with no frame would be safe, but needs a second queue of answers. |
| When the holders change | At the new run's check-in. | With the number. A start that then failed would have disowned the only other good log, and a standby would have to stop following before it asked, which stops a cut-off site. |
| What a crashed leader knows | Its pairing is in the boot mark, like its quota. | In the log. The request to do without the standby would wait for a frame that the dead standby must sync. |
| Two that can only break | They compare ranks, and the longer log breaks. | Fetching the other's log, which is a second restore. |
| Who is the edge | The core maps a standby to its edge, and sends frequent answers to the machine that spoke last. | Always to both, which doubles a steward's statements. |

So a standby that suspects its leader goes on syncing its frames until it has a number. If home is out of reach, nothing has been given up.

Silence is counted in beats of the listener and not in time, so a machine that was itself paused suspects nobody. The leader gives up after four and the standby after six, so a cut between them usually costs no takeover.

A leader whose disk stalls falls silent, so that its standby takes over. At first it did so once the disk counted as stalled, after 2 s, and service returned after 2.5 s.
It now sends no beat whenever the standby has a frame that its own disk has yet to sync. That needs no new message or time-out, and a disk that both share, and that is slow for both, costs no takeover any sooner.

A leader whose disk is only *full* does not stall. It keeps room for its own compaction, and refuses new reservations. A model tester filled a leader's disk with other files, and the edge refused them for the 18 s until the files were deleted, beside an empty standby.
The standby now says at each beat whether its disk is too crowded to lead, and a leader that must refuse closes its run if it is not. The standby asks for a little more space than the leader needs, so two full disks do not pass the lead around.
On real processes the longest gap between admits was then 69 ms and 359 ms, in two tries. The longer is when the full disk stalls as it follows, and the new leader drops it. The simulator's disks have no size, so chaos does not exercise this.

## What the obvious rules miss

Most of these have a switch in the [model](../verify/model/README.md#standby) that shows them.

- **A frame leaves before it is synced.** After a crash the same run may write another at that position. So a log's end is its position and the hash of its last frame.
- **A standby can forget that it took over.** It loses its disk, the old leader wakes, refills it and has a quorum again. So a machine without a fit log is refilled only once home has struck it off, which tells the old leader too.
- **A replaced standby comes back** with a sound, old log under a holder's name. So a pairing gives home a position, and the usual witness rule does the rest. The boot mark keeps that position too, or a leader that resumes would feed the replaced machine from the frames on its disk.
- **A refounded home has forgotten the takeover.** So a paired leader says nothing to stewards until the standby has synced the frame with that plan. The standby then asks no earlier home.
- **A half's word goes stale.** A start broke on the other machine's word that it had nothing, although that one had begun a run since. A start forgets that word, and the other's silence, whenever home names a newer run.
- **A half that ran but could not begin a run held the other off for ever,** as with a wrong clock or a stalled disk. So a half without a trusted clock does not compete, and a run that is not checked in within 2 s stops its beats.
- **One sequence could name two events.** A deposed leader's log ends in events that nobody was shown, and its successor gives their sequences to its own. If the successor's log is then lost, the edge breaks from the old one. So each frame says which events are not yet on both disks, and such a break gives those new sequences. A leap at every takeover would have made every reader pay for a double fault.

A start that never checks in may already have made volumes of a frame that the other machine lacks. So each run of a paired edge names its events afresh, and their sequences go on.

## The joins

A trial merge of the old work had conflicted in 195 files, and had loosened checks without a conflict. So its five new files were copied, and every edit to an existing file was made again.

### Going on alone

A trusted edge [spends its logged quota](going-on-alone.md) after a reboot, without its home. Half of a pair must not, since the other may have taken over with the same quota.

| What the log says | Why not |
| --- | --- |
| Nothing, and the plan forbids it to any edge with a standby | A leader whose standby has been dead for a week would lose that for nothing. And an old disk has an old plan. |
| A flag, "paired" | The standby has the frames of an *unpaired* leader too, while it catches up. It would reboot, find no flag, and spend the leader's quota beside it. |
| **The holders, as a set of machines** | Chosen. A machine goes on alone only if its log names itself and no other. |

The set is never smaller than home's. A leader logs both, and tells home only once that frame is synced. It logs itself alone only once home has said so. A start record adds its own machine to the set that it found.
The empty encoding means the edge's own node, so an edge without a standby writes no new byte.

A takeover does not keep the logged quota either, although it safely could. It has just reached home, and so gains only where another steward is away in the same moment.

### The time

The same set says whether the other machine may have written the log. If so, its battery clock's sighting is dropped. All battery clocks share one name, and in the test a standby's was 15 s ahead, and freed a reservation that much early.

A takeover opens [a gap](only-stopwatches-free-capacity.md), like any start with another machine's log. The standby is one of the leader's peers, so the log has a sighting of its stopwatch, and it measures the gap by itself.
I first added a ping between the halves for that. Its test passed without it, which is how I learnt that the plan already makes them peers.

### What a leader keeps only in memory

| What | After a takeover |
| --- | --- |
| Quota, horizons and long allowances | The check-in brings the ledger's. No return leaves before both disks have the releases behind it. |
| Sequences, bars, tombstones, and what a break has covered | They are in the log. Releases that no peer's answer has followed get fresh dates, as at any start. |
| Renewals that had to give way | They are in the boot mark, and travel with the frames into the standby's. |
| The claims of stranded reservations, forecasts and turns | They are worked out again from the book, before the first request. |
| The key that tags the copies | The standby gets it from home with its number. Until then it could prove no volume, so it takes those of the other half without proof. That machine could forge the log itself. |
| Requests that wait for quota | A hand-over answers `not the leader`, so they go on waiting at the other half. |
| Hints, gauges of demand, counters and recent rejections | They begin again. |
| Since when no run has answered | A dated Reserve is trusted after that. For a standby it is the takeover, and not the start of its process. |

A break from a log that was left behind has lost Releases, although nothing speaks against its disk. So it does not count as one that [has kept them](dated-reserves.md).

### The others

- **Prompt shipping.** A frame goes to the backups when both halves have it, in the step that releases its answers and ahead of them. Any sooner, and a backup could contradict the standby.
- **The second sync.** The standby writes through the same `Ready`, so its host reports a trusted frame after both syncs. A leader that has adopted the trust first says so with each frame.
- **A deposed leader** reads its log again and stands by. Only a later run under its own node's id ends its folder for good.
- **The order to give up a half** names the newest run that the operator saw. It lapses when home names a later one, or when that half is heard to lead. Without that, an order that had waited 0.56 s at a paused machine broke a leader that was back, and 128% of a link was held.
- **A clean stop** closes a paired run at once, before the node's stewards have moved, and offers no slack. A stop that would have left the log open hands over instead, unless home is out of reach.
- **Routine steps.** A frame from the leader, and the standby's word of it, are routine while the two are in step. Any change of the pairing makes every step full.

## What the tests found

| Found by | Fault | Mend |
| --- | --- | --- |
| Reading, and then a story | A replay forgets all ended ids that are due. After an idle minute a standby forgot 120,000 in one step of 8 ms, while answers waited for it. | Each frame forgets a few more than it can have ended. |
| 3 of 1,900 chaos seeds | A leader that had gone on alone broke at a refounded home, and gave new sequences to events that had long been shown. | A log with no other holder keeps its sequences. The other machine could have gone on only by a break. |
| 5 of 2,000 chaos seeds | A standby whose plan was behind pinged a lone steward machine in every step, and each reply made a step. | Its inquiry keeps its own pace. |
| Reading | New sequences put old admits into the break's stream, which is where a later process looks for what the break has covered. | It passes over events from before the break. |

## Figures

These are simulated times, with syncs of 0.4 to 0.8 ms and 2 to 2.7 ms a hop. Nodes take no time to compute there, but for sliced work, which is paced by its count. [The figures](../docs/figures.md) have those of real processes.

| Service returns after | ms |
| --- | --- |
| A crash | 38 |
| A power loss | 590 to 610 |
| The leader's disk stalls | 540 to 630 |

### Running ahead of the standby

The first version wrote a frame only once both disks had the last, since the simulator had shown that running ahead only makes a queue at the standby's disk: a p99 of 1.91 ms against 1.71. On real processes that missed the aim of 1.5 times a lone edge's p99.
Folders in memory showed why. The pair cost about 0.5 ms at the median with no disk at all, so the wait is mostly for two processes to wake each other, which the simulator does not count. The leader's disk stood idle meanwhile.

These are three runs by turns of `verify/doors/pair/takeovers -takeovers 0 -calm 6s`, on a quiet 32-core machine with one disk. Each gives a paired and a lone edge 6,000 reserves a second.

| Paired p99 in ms; its ratio to the lone edge's | The next frame waits for both disks | **Only for the leader's** |
| --- | --- | --- |
| Disks that are not trusted | 4.41, 4.90, 4.72; 1.49 to 1.57 | 3.50, 4.31, 3.90; 1.09 to 1.32 |
| Trusted | 4.64, 4.90, 5.19; 1.41 to 1.45 | **8.14**, 4.12, 3.98; 1.11 to 1.18 |
| In memory | 2.59, 2.84, 2.76; 1.46 to 1.53 | 2.90, 2.39, 2.71; 1.26 to 1.37 |

In the run with 8.14 ms the machine waited for its host, and the lone edge took 6.87. The price is more frames: all processes together took 12% more CPU time, and the lone edge's p99 rose by about 0.2 ms.
The loser is one condition in `Frames.Commit`, which commit 4791d302 has.

### A large book

A standby leaves the charging of each reservation to its links until it takes over. The simulator gave 86 ms for 400,000, and I concluded that the aim of 100 ms held up to about that many. Real processes showed that it charges that work too little.
These are two runs each with a million reservations on three links, five processes on four cores of a busy machine, and one caller who reserves every 2 ms.

| | Took | The caller's p99; longest wait, ms |
| --- | --- | --- |
| A crash, with the charging paced like any other long work | | 379 and 448 at the longest |
| The same with no rest between its slices, since nobody can be served meanwhile | | 214 and 251 |
| The old leader starts, and pairs again | 3.7 s | 4.9 to 6.4; 11 |
| It starts with an empty disk, and is refilled | 2.3 s | 5.0 to 6.0; 24 and 41 |

What is left is about 0.15 µs for each reservation, spread over a dozen functions. So **the aim holds up to about 300,000 reservations**, by that slope. To do better, a standby would have to keep the sums of its links as it replays, which is most of a running edge.

### An edge without a standby

An edge without a standby was to pay nothing. `benchmarks/steps -count` gives these instructions for one step of its core, of which a request needs two. The last column adds what that change gained at a later commit.

| Step | Before | As ported | With no mirror until the edge has had a standby |
| --- | --- | --- | --- |
| Reserve | 16,793 | +280 | +163 |
| Release | 11,905 | +293 | +180 |
| Its frame is synced | 12,555 | +308 | +258 |
| A copy comes | 5,550 | +19 | +24 |

So it pays 1 to 2% of the core's instructions, and no byte, message or sync. What is left is a dozen tests of whether it is paired.

## What it does not do

- A leader that dies while unpaired is waited for, as any edge is. If an operator gives it up, the standby breaks.
- A site that is cut off stops if it then loses either machine, or if the leader reboots, or the standby on an untrusted disk.
- A deposed process reads its whole log again before it follows, and is refilled if it had written a frame that the other lacks.
- Two running machines with one standby's id disturb the pairing until one is stopped. If one takes over, the other finds its own id among the holders and its log behind. That looks just like an old disk, so it breaks, and the first exits.
