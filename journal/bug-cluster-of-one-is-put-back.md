# A cluster of one that was put back granted its link twice (narrowed)

Model testers found it: `ka2-cluster-of-one` in ../shared/bugs/known.

**How it showed.** The only edge filled its link, was put back to a snapshot of the running machine, and booted. It started in doubt, fenced the quota that the old ledger showed, and admitted 480 Mbps beside the forgotten 1,000.

**Cause.** A fence covers all that an edge can have admitted only if the ledger has not gone back with it. Here both are on one disk, and no other node can say that it has.
"Idle since the snapshot, then a power cut" and "admitted more, then put back" leave the same disk, so whatever is done must be done after both.

**Fix.** While it is in doubt, a node without peers renews its restored reservations, and rejects new ones and raises. A caller that still renews has not released, in either history.
`TestAClusterOfOneOnlyRenewsWhileItIsInDoubt` in the rig fails without that, and the tester's case holds.

We had twice weighed fencing the whole link, and left it because no session could then renew. Refusing only what is new keeps the sessions.

**Cost.** It is large. After a power loss on a disk that is not trusted, a cluster of one admits nothing new until `fence end --keep-restored`, or for `max_ttl + lease`. That includes sessions which lapsed while it was off.
`trust_disk: true` or a second node avoids it.

**What has no fix.** A snapshot from after a clean stop, or of a trusted disk, proves itself, and no doubt begins (`TestKnownIssueAClusterOfOneThatIsPutBackToACleanStopGrantsTwice`). Covering those would put every start in doubt.
A reservation that was lowered or moved since the snapshot is renewed on its old terms, and one that is restored may still be moved to another path.
