# A put-back across a change of nodes hangs

**Found by** a model tester, on real processes, following the runbook. 0.7.0 does the same.

**How it shows.** A whole fleet with steward machines is put back and declared.

- If every machine was replaced since the snapshot, `refound` succeeds on the new ones, and no edge ever answers. If they were all removed and are off, `refound` fails. If only one of three was replaced, it may have to be run twice.
- If two edges were added since, every machine refuses the admin's token, so `refound` cannot run.

**Cause.** The put-back nodes take a later plan only from a machine that their own plan names, or from most of a jury of the edges that it names. All of those are as old as they are.
In the second case the two later edges tell the machines that such a plan exists. That word never lapses, and a node that knows itself behind takes no token, which may have been revoked.

**Why it stays.** Believing an unknown machine [was tried and undone](edges-that-missed-new-machines-never-returned.md), since one stolen key could then take a node over. Taking the old plan's tokens after a while would let a revoked admin change the cluster.
A plan that is signed with the CA's key, which `refound` could hand to any node, would cure both. That is a new kind of authority, and was not built.

**What helps.** A node starts from its folder's `plan.pb` if that is later than its log's. With the cluster folder's copy there, all three stories ended with the snapshot's reservation live and its link not overbooked, once each. The runbook now says so.
By the code, `refound` then no longer sees the old plan, whose `max_ttl` and retired edges matter if an edge has admitted under it since the put-back.

**Tests.** `put-back-before-machines-were-replaced-strands-every-edge` and `put-back-before-edges-were-added-locks-the-operator-out` are expected to fail. Each showed in 2 runs of 2, and held with `CONTROL=1`.

**A second model reader** compared the runbook's step with the code, and did not run it. The copy skips a longer reach for the old `max_ttl`, and the check for retired edges and removed links. Both matter only for what an edge has promised on its old disk since the put-back.
That includes renewals, which the step now names.

## Fixed by signed plans

[Signed plans](../signed-plans.md) cure this from feature version 8, and both cases held, in one run each. The runbook's step remains for a snapshot from before `finish-upgrade`.
