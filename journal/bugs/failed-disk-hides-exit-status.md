# A stop on a failed disk exited with 1, whether or not its folder was needed

**Found by** a model tester of the operator's tools, with `failed-disk-hides-exit-4.py`.

**How it showed.** The manual replaces a failed disk after a stop that exits with 0, and keeps the folder after 4. On a disk that was really full, the stop exited with 1 in both cases. An operator who went on all the same lost 30 of 30 admits that no backup had.

**Cause.** The store's last error came before the verdict on the folder. Our tests of the status stopped edges on sound disks, and the test of a dead disk did not look at the status.

**Fix** (`daemon/ending.go`). After a stop that a signal asked for, the disk's error is logged, and the status is 0 or 4. A run that ends by itself still exits with its error.

**Test.** `TestAStopOnAFailedDiskSaysOnlyWhetherToKeepTheFolder` fails with the old order. The tester's script shows it on real processes.
