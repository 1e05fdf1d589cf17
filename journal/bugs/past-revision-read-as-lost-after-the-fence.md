# A past revision read as lost once the fence had ended

**Found by** a model tester, on real processes.

**How it showed.** An edge broke just after an admit, which was later modified. An Extend that named the first revision worked for `max_ttl + lease`, and then gave `data_loss` for good.

**Cause.** A revision from the log's last 4 ms is dated like a tail's. The tombstone that told them apart lasted only as long as the fence, and the reservation lasted longer.

**Fix.** That tombstone lasts ten years.

**Cost.** One tombstone, 25 bytes in the log, for each reservation that changed in a break's last 4 ms and again later. A running edge's gap spans its whole run, so there it is one for each reservation that is live at the break and changes later. Only a disk that went back causes such a break. The format is the same.

**Test.** `TestAPastRevisionFromTheLogsLastTickRenewsLongAfterTheFence` and `TestAPastRevisionRenewsLongAfterARunningEdgesBreak`. At first the former passed without the fix, since it waited 5 minutes for a fence of 11.
