# A stopped copy was erased while it was the only useful one

**Found by** a model tester of [the fix for full disks](full-disk-wedges-copies.md), which brought it in, with `erased-copy-loses-its-room.py`.

**How it showed.** One backup's disk had long been full. The other had synced 130,000 admits when its disk filled too, and its copy was erased so that it could begin again.
The freed room went to other logs before the refill came. After a lost disk 86,985 admits were restored, where the version before restored all.

**Cause.** If every backup was stopped, the edge let the "poorest" copy go and trusted its own disk until the refill had ended. Nothing made sure that it would end, and a nearly empty copy that had no room to begin again counted as the richer one.
A single backup had the same window. The ordinary path trusted a backup's last receipt, however old, and did not ask whether the edge's disk could refill anything.

**Fix.** That last resort is gone, and `Poorest` with it. A stopped or unreadable copy goes when another backup has said, since the question came up, that it has synced a whole copy with all that is in it (`replaced`, in `edge/unreadable.go`).
That backup must not have fallen silent or said that it cannot read, and the edge must not be stalled. So the older of two stopped copies may go, if the newer has synced past its end.
A stopped copy has never synced its own end, so two cannot each replace the other. An unreadable copy beside a stopped one now stays too.

Holding the room for the refill was set aside: the edge's disk could still fail meanwhile.

**Cost.** Copies that stop together, and a single backup's, stay stopped until they get space, and `status` names them. An erasure may wait 5 s for a quiet backup's next receipt.
Taking the last resort out was not enough: on equal disks an edge that admitted until it was refused then stopped both of its copies for good. [The edge now leaves a margin](copy-takes-a-quiet-logs-part.md).

If no backup can read its copy, [one still starts afresh](read-error-erases-copy.md) on the word of the edge's own disk.

**Tests.** `TestAStoppedCopyStaysUnlessARunningBackupReplacesIt` and `TestAnUnreadableCopyIsKeptBesideABackupThatHasJustDied` fail without the fix. The script restores 130,000.
Three tests in `edge/noroom_test.go` expected the last resort. They now stop one copy after the other, and check at each erasure that the other backup has synced all of the copy.
