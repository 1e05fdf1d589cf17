# A failed read erased a sound copy

Found by model testers: `read-error-erases-copy` in ../shared/bugs/reports.

An edge's disk was replaced, and its backups' disks gave EIO for the first few reads of its copy. The bytes were sound, but the reservations were gone.

Any failed read counted as damage, and a damaged copy is erased. The log now tells a read that failed from bytes that are wrong. The first erases nothing, and the edge asks again.

`TestAFailedReadErasesNoCopy`, in `rig/former_copies_test.go`, fails each machine's first three reads, and fails on the commit before the fix.
`TestAFailedReadOfAnOpenLogSaysThatAnotherMaySucceed`, in internal/host/wal, fails if the log does not tell the two apart. Both are about a backup that is running, and neither about the reads at its start.
