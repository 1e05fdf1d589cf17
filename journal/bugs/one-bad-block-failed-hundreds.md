# One bad block failed hundreds

**Found by** a model tester, on ext4 and XFS over a drive with one bad block.

**How it showed.** One unused bad block, in the journal or past a log's last record, kept a node down. The manual's `dd` then zeroed up to 256 blocks, and lost up to 500 reservations.

**Cause.** The search for bad blocks read through the page cache. A kernel with large folios reads many blocks as one, and fails them all. The tests' disk had no such cache.

**Fix.** `ReadBlock` uses `O_DIRECT`, and the manual's `dd` has `iflag=direct`. Only a start that has already failed to read does so. A block that may hold a record still stops the node.

**The same mistake elsewhere.** A backup's copy was never searched at all, so any bad block made all of it unreadable. It now gets the same search as the node's own logs.

**Rejected.** `POSIX_FADV_RANDOM` stops new large reads, but the folio that has failed may stay in the cache.

**Test.** `TestABlockIsReadPastThePageCache` and `TestAnUnusedBadBlockDoesNotCostABackupItsCopy`. The tester's two scripts hold on both file systems.
