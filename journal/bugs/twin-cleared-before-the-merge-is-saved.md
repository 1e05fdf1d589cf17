# One copy was written over while the merge of the other was unsaved

Found by chaos with tiny limits, as `copy-erased`, in one seed of about 20,000.

**How it showed.** An edge merged one backup's late copy. Before its own disk had saved that, the other backup's receipt came, and its copy was written over by a stream that began before the merge. A live reservation was then on no disk at all for some milliseconds, and would have been for as long as the edge's disk stalled.

**Cause.** Whether a copy is wanted goes by the ancestry in memory, which a merge extends at once. Only the backup that had been read waited for the sync.

**Fix.** While a copy is being taken in, no other copy of an earlier incarnation is let go. They are judged again once the log has saved it. `TestACopyOutlastsTheUnsavedMergeOfItsTwin` fails without that.

**Cost.** Such a backup gets its first frames up to one merge later.
