# A lone request's path, and its packets

## The question

On one-core machines the median edge's p99 is about twice that of a bare server with the same two syncs. One large machine cannot say what would close that gap, since its edges share a disk, its packets cost almost nothing, and its other work moves every timing by a third.
So, on thirty separate machines and by turns: how much do datagrams, fewer sweeps, fewer wake-ups of a backup, huge pages and a profile-guided build each gain?
