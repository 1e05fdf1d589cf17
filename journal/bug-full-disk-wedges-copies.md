# A full disk stops a backup's copies for good (open)

**Found by** a model tester of the changes to disk space, with `full-disks-wedge-copies.py`, which is in `verify/known/cases`.

**How it shows.** Three edges on disks of 32 MiB each renew 16,000 reservations 20 times, and no call is refused. All six copies stop, and only `status EDGE` shows that they are not caught up; the cluster's `status` says that all three are ok. After a lost disk, none of 100 admits that were 5 s old comes back.
It does not heal when the reservations are released. Disks of 48 and 128 MiB hold. The fifth release refuses calls under the same load, so [the fix for an edge's own log](bug-full-disk-wedges-log.md) has made this state easier to reach unnoticed.

**Cause, by reading.** Only the edge's own log has a reserve. A copy must take every frame up to the next trim before it frees anything, and cannot drop its old frames to begin again. The edge's own spare segments go back only after a later compaction.

**No fix has been tried.** One could count the copies in the disk's budget. Another could let a copy that cannot be saved start again from a new base, once its edge has a whole one elsewhere.
