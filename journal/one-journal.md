# One journal for each node

## The problem

0.8.0 sent every frame to two backups that synced it at once, and gave a trusted disk a second sync. Each log synced its own files, so a node paid for its own frame, its receipt and two copies separately: 3.4 syncs and 21 context switches for one operation at 250 reserves a second. Three edges that backed each other up at 6,000 reserves a second had a p99 of 6.8 to 8.5 ms.

## The design

The journal is a redo log of bytes, in front of the files that 0.8.0 has. [The architecture](../docs/architecture.md#one-journal) has its rules.

| Option | Verdict |
| --- | --- |
| The journal is the only store, as in raft-engine | Each log is compacted at its own pace, so the journal would need a compaction of its own. A node at feature version 7 must stay readable by 0.8.0, so both formats would live on, each with its damage, salvage and accounts of space. |
| A journal of frames, replayed through each log's writer | A start would have to find which frames a log lacks, and find room for them, perhaps on a full disk. |
| **A journal of writes: a path, an offset and bytes** | Chosen. A replay needs no room, may be repeated, and comes before anything reads a log. So the code that tells a torn end from damage is as it was, and so is the format. At feature version 7 the same writer syncs its own files. A standby's log would be one more log. |

The writes wait in memory until the checkpoint, and not in the page cache. That saves a system call for each log in each commit, and it means that no file has a byte before the journal has synced it.

### Two lanes, and no receipt

One bad block used to harm one log. In a shared journal it would harm all that had a frame in it, so every block is written twice, 4 MiB apart. That also replaces the slots and the receipt. The second sync now carries a whole copy, so a dropped sync is repaired, where 0.8.0 only noticed it and fenced the edge.

A checkpoint is a new place for a drive to lose a write, and that would take seconds of frames at once. So it writes and syncs a trusted log's bytes twice. A power cut may ruin the block that a checkpoint is writing, so the journal has all of that block, as PostgreSQL's has a whole page.

A commit with only one sync can still be dropped whole. The next commit names the logs that it wrote to, in 64 bits, and only those are set aside as damaged. That can be three logs where it was one.

A file that refuses its writes must not fill the journal and stop the other logs. Its bytes are committed again at each checkpoint, reads see them, and its log moves to another segment.

## Wrong turns

- A start wrote the last commit to both lanes again, since it may have come from the page cache. One failed sync and a power cut then ruined both copies of an acknowledged frame. Seed 86 of the test with faults on top of faults found it. A start now rewrites one lane only.
- A start rewrites the pieces that no later piece calls synced. A slot used to cover those, and after a checkpoint none does. It now believes the receipt, which still reaches its file through the journal.
- The older slot's seal could replace the head of a piece whose last block was ruined, before the newer slot had mended that block. Stale slots made this likely enough for the test to find. The newer slot now goes first.
