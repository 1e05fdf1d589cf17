# Two clean restarts erased every copy of a ledger

A model tester of the core found it, with `mark-folder-rollback.py`.

**How it showed.** The stewards' hosts were restarted cleanly with another `HEADROOM_RUN_DIR`, and then with the first again. Every replica said that its log was older than what the boot had saved, and discarded itself.

**Cause.** The boot mark holds digests, so a log that is newer than the mark differs from it just as an older one does. The edge's log had an excuse for that, and the replicas had none.

**Fix.** The edge's log shows which way it is. If it reaches the marked position, and a later run has been vouched for, then that run kept no mark here. The mark then contradicts no replica.
They start as after a reboot, and probe. That is safe even for a lone member now that [the edges bear witness](../forgetful-stewards.md). `TestAnOutdatedBootMarkCostsNoReplica` shows it. It costs nothing.

Left open: if no backup ever vouched for the run in between, the edge's log shows nothing, and the replicas are still discarded.
