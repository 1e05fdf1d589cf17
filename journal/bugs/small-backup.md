# A backup read a whole copy into memory to lend it

Known as KH9. Model testers showed it on real processes, in the `known` cases (`kh9-small-backup`).

## How it showed

A backup with 300 MiB kept a copy of 286 MiB. When the edge fetched it, the backup ran out of memory, and again at each
restart: 18 to 24 times in 15 s. With both backups small the edge never became ready.

## Cause

The only way to read a log was to read all of it, although a fetch takes 256 KiB at a time.

## Fix

`Env.ReadWindow` reads some frames by number, and a loan holds one window of about 2 MiB. The store keeps an index of
where the frames lie (`wal/window.go`), so that it scans the log once for a fetch and not once for each window.

Frames are counted from the last trim, so a trim ends a loan. An original that still runs and compacts could then keep its
replacement from ever finishing. So for 1 s after each request of an unfinished fetch, a whole copy stores such a frame without trimming. A copy with a gap is trimmed, once, since that makes it whole.

The first form refused the frame. A model tester of the change (`fetch-holds-up-the-original`) showed that both backups then stood still while a replacement fetched over a slow line, and 200 of 200 admits at the original were lost.

Set aside, by reasoning: declining a loan that is over the backup's memory, which leaves the edge without its reservations.

## Figures and cost

The case now has 0 deaths, and all 1,300,000 reservations come back (2 runs of 2).
A copy is read twice, once for the index. The index takes memory for each frame, and a buffer of one segment; after an abandoned
fetch it stays until the next trim or read. While a replacement fetches, that backup's copy of a running original grows untrimmed.

## Why the case now proves nothing

It needs 1,300,000 reservations with ids of 126 bytes on a disk of 1 GiB. Since [an edge leaves a margin for the copies](copy-takes-a-quiet-logs-part.md), one of three plans for half of its disk, and refuses new ids from about 924,300 on.
The same fill with no limit on memory admits 1,300,000 on the commit before a3bba0e0, and 924,300 on that commit. The disks are the case's own, so the machine's free space plays no part.

That is the margin's intended cost. With 1,300,000 the edge's log owned 659 MiB, and a copy can have only two thirds of an equal disk, which is 638 MiB.
`kh9-small-backup-on-larger-disks.py` in `experiments/cases` is the same case on disks of 2 GiB. On cadb773 the backup died 14 times, and on this version never.

## Tests

`backup/loan_test.go`: `TestALargeCopyIsLentAWindowAtATime` fails without the fix, and the other two cover trims during a fetch.
`wal/window_test.go` compares windows with the frames that were given, while the log grows, syncs and is trimmed.
