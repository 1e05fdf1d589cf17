# A past revision read as lost once the fence had ended

**Found by** a model tester, on real processes.

**How it showed.** An edge broke just after an admit, which was later modified. An Extend that named the first revision worked for `max_ttl + lease`, and then gave `data_loss` for good.

**Cause.** A revision from the log's last 4 ms is dated like a tail's. The tombstone that told them apart lasted only as long as the fence, and the reservation lasted longer.

**Fix.** That tombstone lasts ten years. It does not after a running edge's break, whose gap spans all of that run's revisions. Only a disk that went back causes such a break.

**Cost.** One tombstone, 25 bytes in the log, for each reservation that changed in a break's last 4 ms and again later. The format is the same.

**Test.** `TestAPastRevisionFromTheLogsLastTickRenewsLongAfterTheFence`.
