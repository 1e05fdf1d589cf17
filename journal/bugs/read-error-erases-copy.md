# A failed read erased a sound copy

Found by model testers: `read-error-erases-copy` in the `reports` cases.

An edge's disk was replaced, and its backups' disks gave EIO for the first few reads of its copy. The bytes were sound, but the reservations were gone.

Any failed read counted as damage, and a damaged copy is erased. The log now tells a read that failed from bytes that are wrong. The first erases nothing, and the edge asks again.

`TestAFailedReadErasesNoCopy`, in `rig/former_copies_test.go`, fails each machine's first three reads, and fails on the commit before the fix.
`TestAFailedReadOfAnOpenLogSaysThatAnotherMaySucceed`, in internal/host/wal, fails if the log does not tell the two apart. Both are about a backup that is running, and neither about the reads at its start.

## The reads at a backup's start

That was left as a known issue. Three EIOs in a row as a backup started had its copy set aside as damaged, and the backup then said that it had none. An EIO from listing the copy's folder ended the whole start.

Such a copy is now left as it is (`wal/unread.go`), and tried again each second on its own goroutine. Its keeper answers nothing about it (`backup/unread.go`), so the edge takes the backup for one that is away:
it restores from the other, lists this one as unread, and merges the copy whenever it comes. The keeper only says that it cannot read. The edge lets it start afresh once the edge is in no doubt, and another backup
has synced a whole copy as far as the log had got at that word (`edge/unreadable.go`). If no backup can read its copy, the edge's own log is the newer one.

Set aside, by reasoning: failing the start, which stops that node's own edge for another's copy. Also keeping a second copy beside the unreadable one, which needs two logs for one edge in every message.

**Cost.** An edge in doubt has one backup fewer while such a copy stays unreadable, up to the end of the doubt. If neither copy can be read, a start waits for one, or for `attest`.

**Tests.** `wal/unread_start_test.go` and `rig/unreadable_copies_test.go`. `TestAFailedReadErasesNoCopy` had stopped failing any read when copies came to be read by windows, and now does so again.
On real processes, with `strace` failing the first three reads as both backups start, cadb773 restores 0 of 1,000 reservations and this version all of them; one run of each.

## An edge whose own disk had failed

A model tester of the core (`dead-disk-discards-last-copy.py`) failed an edge's disk under its running process, and then its backups' reads for a moment. The edge let both copies go, and 0 of 1,000 reservations came back.
"The edge's own log is the newer one" was assumed, and never checked.

The edge now writes a frame once it finds that no backup can read, and waits until that is synced and the disk is not stalled or full. Asking only whether the disk is stalled would miss an idle edge, which has written nothing since its disk failed.
It then lets one backup start afresh, and the other copies wait until that one is whole. So a disk that fails during the refill leaves the second copy. That costs a second, and one refill after the other.
With a single backup, a disk that fails between that frame and the end of the refill still leaves no copy; only a second log beside the unreadable one would close that.

`TestAnEdgeWhoseDiskHasFailedLetsNoUnreadableCopyGo` fails without it. The same tester saw that `TestAFailedReadErasesNoCopy` could again fail no read unnoticed; it now checks that one failed.

## Advice to power up a backup that runs

The same tester saw `status` advise that for a backup whose copy was unreadable. The edge now says whose disk fails to read, and the advice names only backups that are not known to run.
`TestAStartSaysWhichBackupCannotRead` and `TestNobodyIsToldToPowerUpABackupThatRuns` fail without it.
