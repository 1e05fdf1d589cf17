# Whole copies, and who may hold one

## The problem

A start that breaks takes one whole log, so a backup must always have one, and the start must know whom to wait for.
Before, a backup appended a refill behind its old copy, lent both, and left the edge to merge them. Its room was guessed at run time, with four kinds of message and two entries in the boot mark.
Five rows of the known issues came from that guessing.

## Keeping the whole copy

| Option | Verdict |
| --- | --- |
| One log, whose trim frees the old copy | The disk already does this, and it was my first plan. But each refill that a cut interrupts stays until one ends, so no size bounds the log. That is what filled small disks. |
| One log that can be cut back | A new operation for every kind of log, real and simulated, with crash states of its own. |
| **Two logs by turns** | A refill empties the log that has no whole copy, and begins there. Twenty abandoned refills take the room of one. |

One case needs both logs at once: the new copy is whole but not synced, and the stream must begin again. The backup then says that it is full until that sync, which it asks for at once.

The second log also ended the exchange about unreadable copies. The running edge fills the other log, and the unreadable one goes when that is whole. A start waits meanwhile, as for a dark backup.
If neither can be read, the backup stays silent until one can, since either may be the only copy.

## The seal does not wait for the disk

A backup writes the seal and answers at once. Waiting for the sync would make a full disk withhold what may be the only copy.
If a power loss undoes the seal, an earlier run can only add records that the start has done without. A fetch names the copy's end, and is answered with the new end if that has changed.

## The list

The edge tells home its whole list, with a count of its changes. Stopping, clearing, adding, dropping and giving up are all just the next list, so one message and one rule of order serve for them.

- A backup is stopped at the log's end, and not at what it has confirmed, since frames may be on their way.
- Giving a backup up stops it at the zero mark. A lasting flag would make a later start skip a backup that had come back and been fed.
- Silence counts only after five asks. Otherwise a pause of the edge would stop both backups, and an edge that could not reach its home would never ship again.

## The size

`copy_size` bounds the log's length, with a compaction in progress. Events can have two fifths of it.
In `evening` at 400 edges and 50,000 requests a second, the busiest edge gets 1,355 requests a second and the median one 89. An admit and an end take about 84 bytes each with a UUID.

| Size | An hour of admits and ends, at | Live reservations | Verdict |
| --- | --- | --- | --- |
| 256 MiB | 180 admits a second | About 850,000 | My first choice, from the average edge. It misses the busiest by seven times, and refuses books that the last release held. |
| **2 GiB** | 1,400 | About 7 million | It fits the busiest edge. |

These are sums from the records' sizes, and not runs. A large default costs a small disk nothing, because the room is set aside by accounting and never exceeds an equal part of the disk.
A log is only as long as its contents make it, so a local cluster uses a few MiB a node. A backup whose disk is much smaller than its edge's still needs a lower `copy_size`.

## How it is checked

One test runs a shipper, three keepers and the real ledger through lost, repeated and reordered messages, dark nodes, power losses, changes of plan, crashes and lost disks.
A start gets back only the backups that it waits for, and must take as much as any backup has. 3,000 seeds pass, and 100 run with the tests.
Each of these mistakes was planted, and failed so many of the 100:

| Mistake | Seeds |
| --- | --- |
| A refill overwrites the whole copy | 97 |
| A dropped backup leaves the list at once | 34 |
| A partial copy ranks | 23 |
| The edge ships before home has cleared the backup | 21 |
| A start never waits for a stopped backup | 20 |
| The old copy goes before the new one is synced | 10 |
| The seal shuts nobody out | 9 |
| A backup is stopped at what it confirmed | 3 |
| Home's answer to an earlier list clears | 1 |
| A refill begins while both logs are needed | 1 |
