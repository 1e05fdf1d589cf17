# A replacement never took over from a busy original

Found by model testers: `replacement-never-takes-over` in the `backups` cases.

A new folder was started while the edge's old machine still admitted. The old one ran on, and the new one waited for its backups' copies for as long as calls came.

A backup lent its copy from the beginning again whenever that grew, and the original made it grow faster than it could be fetched.
A loan now keeps its end. The rest is read after the check-in, which stops the original.

`TestAFetchEndsBesideABusyOriginal`, in `rig/slow_copies_test.go`, has the original admit about 100 times a second. On the commit before the fix it has not stopped after 20 s.
