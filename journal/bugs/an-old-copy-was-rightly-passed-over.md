# The checker wanted a break to take a copy that could not be checked

Chaos seed 701701534 ended in `worse-log` at 4531f34a. An edge and one backup had lost their disks. The other backup's disk had gone back to a copy from before a refounding, since which the edge had drawn a new key. The edge could not check that copy, and began with an empty log.

That is by design: once every backup has had a copy under the key, [an earlier one may be a thief's](../an-edges-key.md). `TestACopyFromBeforeTheKeyIsTakenOnlyWhileABackupMayHaveNoOther` demands it. The checker did not know.
It now lets a break pass over such a copy, but only if its own record shows that this backup once had one under the key. `TestACopyFromBeforeTheKeyMayBePassedOverOnlyIfItsKeeperHasGoneBack` shows both sides.

**What is left.** The edge logs that the copy "is forged", and says to revoke that node's key, although a disk that was put back looks the same.
