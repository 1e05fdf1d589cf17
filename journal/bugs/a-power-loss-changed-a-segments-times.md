# A power loss changed a segment's times

**Found by** a model tester, before any release had it.

**How it showed.** A trusted disk was fenced after a power loss. On btrfs that took nothing else, and showed within 40 s in both runs of random cuts. On XFS with `lazytime` it took an earlier `chown -R` of the stopped node.

**Cause.** The stamp [takes a segment's new ctime for a restore](an-rsync-restore-passed-for-the-trusted-disk.md). On btrfs a new segment had the time of the mount, probably from the replay of its rename. With `lazytime`, XFS lost the times of later writes despite an `fsync`, and showed those of the `chown` again.

**Fix.** The stamp keeps a file's last such ctime after it is written to, and accepts an earlier one within a minute of the anchor's. On btrfs it leaves the segments' times out. It now also binds the file `synced`, which is never renamed: a restore of the edge's log must either put that back too, or leave it ahead of the log.

**Cost.** On btrfs, a restore in place of only a steward's segments is not noticed, as in 0.7.0.

**Test.** `TestTimesThatAPowerLossTookBackAreNoRestore` and `TestAReceiptThatWasRestoredInPlaceIsNoticed`. No test of the project mounts btrfs.
