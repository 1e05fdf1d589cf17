# One journal for each node

## The problem

0.8.0 sent every frame to two backups that synced it at once, and gave a trusted disk a second sync. Each log synced its own files, so a node paid for its own frame, its receipt and two copies separately: 3.4 syncs and 21 context switches for one operation at 250 reserves a second. Three edges that backed each other up at 6,000 reserves a second had a p99 of 6.8 to 8.5 ms.

## The design

The journal is a redo log of bytes, in front of the files that 0.8.0 has. [The architecture](../docs/internals/storage.md#one-journal) has its rules.

| Option | Verdict |
| --- | --- |
| The journal is the only store, as in raft-engine | Each log is compacted at its own pace, so the journal would need a compaction of its own. A node at feature version 7 must stay readable by 0.8.0, so both formats would live on, each with its damage, salvage and accounts of space. |
| A journal of frames, replayed through each log's writer | A start would have to find which frames a log lacks, and find room for them, perhaps on a full disk. |
| **A journal of writes: a path, an offset and bytes** | Chosen. A replay needs no room, may be repeated, and comes before anything reads a log. So the code that tells a torn end from damage is as it was, and so is the format. At feature version 7 the same writer syncs its own files. A standby's log would be one more log. |

The writes wait in memory until the checkpoint, and not in the page cache. That saves a system call for each log in each commit, and it means that no file has a byte before the journal has synced it.

### Two lanes, and no receipt

One bad block used to harm one log. In a shared journal it would harm all that had a frame in it, so every block is written twice, 4 MiB apart. That also replaces the slots and the receipt. The second sync now carries a whole copy, so a dropped sync is repaired, where 0.8.0 only noticed it and fenced the edge.

A checkpoint is a new place for a drive to lose a write, and that would take seconds of frames at once. So it writes and syncs a trusted log's bytes twice. A power cut may ruin the block that a checkpoint is writing, so the journal has all of that block, as PostgreSQL's has a whole page.

A commit with only one sync can still be dropped whole. The next commit names the logs that it wrote to, in 64 bits, and only those are set aside as damaged. That can be three logs where it was one: copies, and an edge's that is not trusted. It is less than a lost disk takes. Without `trust_sync` it is never a steward's, the plan's or a trusted edge's, [now that they share no bit with a copy](bugs/the-journal-harmed-more-than-a-log.md).

A file that refuses its writes must not fill the journal and stop the other logs. Its bytes are committed again at each checkpoint, reads see them, and its log moves to another segment.

## What it gains

`experiments/commits/run.py` runs three edges that back each other up, each on one core, with TLS, on one virtual disk of a quiet machine. An operation is a reserve, a retry or a release. These are the ranges of three runs by turns, on trusted disks, of the commit that added the journal and the one before it.

| | At 250 a second: syncs; context switches; µs of the core | p50; p99, ms | At 6,000: p50; p99, ms |
| --- | --- | --- | --- |
| Each log syncs its own files | 3.37-3.39; 20.8-21.3; 675-733 | 1.21-1.33; 2.7-4.0 | 2.1-2.5; 6.8-8.5 |
| The journal | 2.29-2.32; 11.4; 509-560 | 0.94-1.05; 2.0-2.1 | 1.6-1.7; 4.86-4.93 |

With the rest of this release's changes so far, at e9c78d79, on the same machine:

| Three runs each | 0.8.0 | Now | With `trust_sync` |
| --- | --- | --- | --- |
| Stadium: p50; p99, ms; the median edge's part of a core | 2.35-2.72; 4.9-6.2; 31-32% | 1.75-1.87; 3.5-3.6; 19-20% | |
| At 6,000 a second: p50; p99, ms | 1.8-2.0; 5.7-6.0 | 1.5-1.6; 4.5-4.9 | |
| At 250 a second: p50; p99, ms | | 0.98-1.17; 1.9-2.2 | 0.79-0.86; 1.7-1.8 |

The stadium's p99 is 0.72, 0.58 and 0.71 of 0.8.0's in the same round, where the aim was 0.6.

I expected checkpoints in the tail at 6,000 a second, but they do not show. These are the p99s of six rounds by turns, in ms. The first round came straight after the builds, and I did not find out what its 12.5 ms were. So of twelve runs with the journal, one missed 5 ms, and the rest have little to spare.

| Checkpoints | p99 |
| --- | --- |
| As shipped | 12.5, 4.7, 4.96, 4.8, 4.3, 4.0 |
| That write nothing, which is unsafe | 5.4, 5.2, 4.5, 4.4, 4.5, 4.2 |
| In steps of 64 KiB, with a rest of 1 ms after each | 5.2, 4.9, 4.9, 4.7, 4.9, 5.0 |

A model tester made twelve more runs by turns, before and after its first fixes. Their p99s were 5.9, 5.3, 4.5, 4.6, 4.2 and 4.7 ms before, and 5.6, 5.5, 5.4, 4.5, 4.5 and 4.5 after. So **five of those twelve missed 5 ms**, all among the first six.
The builds had left 1.2 GB unwritten in the page cache, and it stayed there throughout. I guessed that its writeback had caused the 12.5 ms. A sync of that much in mid-run did give 279 and 322 ms.
But with the builds synced first, six runs still gave 8.2, 6.1, 5.5, 5.4, 5.5 and 4.2 ms, in that order. So a fresh machine's first minute is slower for a reason that is not known, and **5 ms at this rate is not reliably met**.

Counts need no quiet machine. These are one run each, at 250 a second, of whole builds. The last column has this release's other changes too.

| Syncs; context switches for an operation | Before this work | With the journal | With copies that also wait for the edge's next commit |
| --- | --- | --- | --- |
| Trusted | 3.86; 24.9 | 2.18; 11.1 | 2.24; 10.5 |
| Untrusted | 2.93; 18.6 | 1.33; 9.3 | 1.33; 8.6 |
| `trust_sync` | | | 1.23; 8.4 |

**The aims of 1.9 and 1.0 syncs are missed.** Of a thousand commits in a trusted edge's journal, 780 had a frame of its own, 120 had only copies, and 100 had only the evidence that rides on shipments. That evidence is saved at once, and with two syncs on any disk. Copies that no request takes along within 5 ms must have a sync of their own, or the tail would pass 10 ms. Checkpoints add about one sync in a hundred.

## The second sync

`experiments/commits` times one commit of a block, on the same machine, with ext4 and a virtual disk that has a write cache and no FUA. These are the medians of two runs, in µs.

| Way | Through the page cache | Direct | What it gives up |
| --- | --- | --- | --- |
| One copy, one sync: the floor | 207, 219 | 228, 231 | A bad block harms several logs. |
| Two adjacent copies in one write | 229, 243 | 200, 226 | One lost write takes both. |
| **Two lanes, one sync:** untrusted, or `trust_sync` | 229, 257 | 283, 350 | A dropped sync takes both. |
| Two lanes, and then two flushes | 330, 334 | 346, 433 | Both copies are in the drive's cache at once. |
| Two threads, each with a lane and a sync | 308, 313 | 311, 312 | The same, and the kernel may merge the flushes. |
| **Two lanes, each with its sync in turn:** the default | 429, 421 | 364, 406 | Nothing. |

So the second copy costs 20 to 40 µs, and the second sync 160 to 200.

- **Two commands at once** save 110 µs, and made two flushes for each commit on an idle device. But Linux merges the flushes that wait behind another, such as a checkpoint's, and nothing tells the caller. And a drive that loses its cache once, as in a reset, would lose both copies, where in turn it has only ever one. That is the very fault that the second sync is for. On a drive without a volatile cache neither objection holds, but that is the drive for `trust_sync`.
- **Direct writes** gain little with two syncs and lose with one, since the two lanes are then written one after the other. On a drive with FUA, a direct write with `O_DSYNC` would be one command in place of two. We had no such drive.
- **The next commit's first lane could share the sync of this one's second.** That gives up nothing. A request that just misses a commit would wait for three syncs and not four, about 0.2 ms of the p99. It was not built: the edge would need two frames in flight, and each commit another wake-up, on machines that are short of processor time.
- **A lane on each of two disks** would also give up nothing. Edges have one.

On ext4 without a journal of its own, a third of these syncs also wrote the inode, since its time had changed. A bare server pays that too.

## What it costs

- It takes 8 MiB of the disk, and a disk with less than 64 MiB free goes without.
- Each byte of a copy is written three times and of a trusted log four, in whole blocks.
- A copy that is being refilled gets 64 KiB in each commit, and waits for checkpoints.
- After a crash, the logs' own files are up to 5 s behind. Tests that damage them call `wal.Checkpoint` first, or the journal would mend the damage.
- If a start cannot write the last commit again in three tries, it goes on. Should that commit's own sync have failed too, a power cut just then makes a sound log look damaged. That took 2 of 8,500 seeds in which up to a quarter of all writes fail.

## How it was checked

- The crash at each operation, and the faults on top of faults, run with a journal of 64 blocks, with ruined blocks, and with processes that do not use the journal.
- Each write and each sync of some commits and a checkpoint is taken off the disk in turn, and each block of the journal is flipped or made unreadable. The kernel had no device mapper, so no bad block was a real device's.
- `TestRealPowerCutsLoseNoFrameThatWasReported` passed 40 cuts on each of ext4 and XFS. It drops the page cache, but no drive's cache. `verify/audit/hosts.sh` now has both file systems, and one region with `trust_sync`. In both of its runs every answer was right, and targets of time were missed on a busy machine.
- That test failed once in CI. Any new mount namespace on the machine copies a test's mount, and keeps the stopped file system alive for the next mount of its image to find. It failed at once beside a loop of `unshare -m`, and passes there now that it has a namespace of its own.
- A model tester struck three loaded nodes at once 36 times, on ext4 and XFS, with kills and power cuts: in starts, on full disks, and while `trust_sync` was turned on and off. It also cut the power in `finish-upgrade`, in a refill and after a stall. No acknowledged admit or release was lost. It found faults [with 0.8.0](bugs/an-older-release-damaged-what-it-refused.md) and [elsewhere](bugs/the-journal-harmed-more-than-a-log.md).
- `TestAnEdgeThatLostItsJournalWithThePowerIsFenced` passed without either rule that it is for, since its quiet log had a seal that showed the loss. It now takes that seal away.
- Three chaos seeds in five make one commit at a time for all of a disk's logs.
- Each of these changes fails a test: no whole block in the journal, one round in a checkpoint, one sync always, passing a checkpoint, forgetting a debt that was refused, no damage for a lost commit, no second write of the last commit, no receipt, no holding back of a flood, and old debts paid to a new log.

## Wrong turns

- A start wrote the last commit to both lanes again, since it may have come from the page cache. One failed sync and a power cut then ruined both copies of an acknowledged frame. Seed 86 of the test with faults on top of faults found it. A start now rewrites one lane only.
- A start rewrites the pieces that no later piece calls synced. A slot used to cover those, and after a checkpoint none does. The first cure believed the receipt, and passed 120 seeds. With 2,400 it failed wherever the receipt could not be opened. A piece now has a flag which says that the journal synced it.
- The same seeds showed that a commit which failed may still be the last that a start finds. A seal from after the failure then replaced its frames, while its receipt called them synced. A log now writes no seal until it has saved again.
- They also showed a replay undoing later writes that had passed the journal by, in a file that had refused its debts. Such writes now keep off that file.
- At first all copies waited when the journal was three quarters full. One refill would so have lengthened the tail of every other edge that the node backs up. A log with a backlog now waits first.
- The older slot's seal could replace the head of a piece whose last block was ruined, before the newer slot had mended that block. Stale slots made this likely enough for the test to find. The newer slot now goes first.
