# `fence end` took a renumbered edge that was cut off for a dead one

**Found by** a model tester of the operator's tools, by reading, and then shown on real processes (`renumbered-edge-reads-as-dead.py`).

**How it showed.** An edge was cut off from its peers and serving callers. Its `api` port was changed meanwhile. `fence end` showed it as "does not answer" and freed its quota: 1,800 Mbps were live on 1,000.
Without the change of port the command refused.

**Cause.** The last check before a forfeit is a direct call to the edge, at the address in the newest plan. The one edge that the check is for is one that cannot have heard of that plan.

**Fix.** The plan keeps each node's last four API addresses (`FormerAPIs`), as it did its peer addresses. The command asks at all of them at once, and at their ports on the present host.
[A refusal counts as life](refusal-taken-for-silence.md) only at the present address. Elsewhere the edge must show its name, or whatever took over an old port would keep a dead edge's quota frozen.

**What lost.** Deriving the old API host from `FormerPeers` needs no new field, but misses a changed port and an API on another interface. The operator's folder has only the newest plan.

**Test.** `TestAnEdgeThatHasMissedItsRenumberingIsNotTakenForDead` in `cli` failed before. The script now ends with 900 Mbps.

**Cost and limits.** The plan has one more optional field, and the probe up to eight more connections within the same time limit. An edge that has missed five changes of its address, or that the operator's machine cannot reach, rests on the attestation alone.
