# Plain `attest` vouched for an old disk

**Found by** a model tester, on real processes.

**How it showed.** An edge came back from an older copy of its folder while a region was dark. The runbook's `attest EDGE` was to give up a backup, but the edge went on unfenced, and a link of 1,000 Mbps got up to 1,180.

**Cause.** The command implied `--disk-intact` whenever the node also had a waiting member. And one order spoke for both the replicas and the edge's log, so every other target did so too.
Chaos gave the node each word directly, and so could not see it.

**Fix.** Without the flag, a command that gives up backups vouches for nothing, and nor does one whose target is one edge. So the advice names one edge, and a repeat of it is harmless.
A word for members is now `DISK_REPLICAS_INTACT`, which the edge does not hear. Chaos drafts its orders with the command's `AttestChoice`, and gives them to the operators' service.

**Cost.** Edges that `attest STEWARD` used to spare are now fenced. A node of 0.7.0 refuses the new word, and the command then points to the flag. It cannot wait for feature version 7, since `finish-upgrade` needs a leader.

**Tests.** `TestAttestVouchesForNoMoreThanItWasTold` and `TestOnlyTheWordOnTheWholeDiskReachesTheEdge`.
