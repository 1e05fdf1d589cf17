# An edge inherited its own closed log, and then doubted it

Found by model testers: `inherited-then-doubted` in the `disk` cases.

An edge was stopped cleanly on a full disk, so that only its backups had the close. Started once there was space, it took that log over, and was then fenced all the same.

An inherited log goes on by way of a provisional incarnation, and the stream to a backup ran on through that one's frames. The tail is now dropped where the incarnation changes.

`TestALogThatWasInheritedAfterAFullDiskIsNotDoubted`, in `rig/whole_copies_test.go`, fails with `needless-doubt` on the commit before the fix.
