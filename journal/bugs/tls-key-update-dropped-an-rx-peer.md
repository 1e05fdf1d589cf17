# A TLS key update dropped an Rx peer

**Found by** a model tester.

**How it showed.** A peer that had been quiet for 11 s updated its key, and its next termination was lost.

**Cause.** TLS answers a key update from its reader, and that write met the deadline of the outbox's last one.

**Fix.** The socket below TLS gives each write its own deadline. To clear the deadline would have let the reader block for ever.

**Cost.** None that was measured. A deadline is set for each TLS record, and not for each batch.

**Tests.** `TestAWriteBesideTheOutboxMeetsNoOldDeadline`.
