# Refilling one backup kept new admits from the other

Found by model testers: `refilling-one-backup-delays-the-other` in the `reports` cases.

An edge on a line of 20 Mbit/s was lost while it refilled one backup. The other was sound, but lacked admits that were 359 to 884 ms old, where 100 ms are promised.

New admits queued behind 1 MiB of restatement. Now only a hurried compaction's own frames are paced, by the delay on the best line. The oldest lost admit was then 39 ms old, in one run.

`TestRefillingOneBackupDoesNotDelayTheOther`, in `rig/lagging_backups_test.go`, demands that such a line never holds more than 100 ms of shipments during a refill. It fails on the commit before the fix.
