# Old nodes believe no later machine

**Found by** chaos, in three seeds at f163c771 that ended as `stuck`. A model traced them, and repeated the first two on real processes. None broke a check of safety.

**How it shows.**

- **The later machines still lead** (111000940). Every edge and the only machine go back to before machines were added. The later ones keep their majority, so `refound` is refused, and no edge answers. `status` blames the network.
- **One edge, and a pair** (111041567). The first machine goes back to before the second was added, and the edge does not. `refound core-s1` through the second orders the steward three times and fails, since the first never gets the plan that makes it a founder.
  One node of three is behind, which is too few for the command to [turn to the old machine](a-refounding-through-a-later-machine-reached-nobody.md). Tried after that, `--edge` with the old machine failed too: it took no token.
- **One edge, and a lost disk** (111003833). The first machine starts from the folder that `init` gave it. The later machines serve, but it stays behind, and they lack a member.

**Cause.** A node takes a plan from a machine that its own plan names, or from most of that plan's edges, and two at least. In the first case all of those are as old as it is. In the others its plan has no other machine, and only one edge.
It is the cause of [the hang after all machines were replaced](a-put-back-across-a-change-of-nodes-hangs.md), but no machine need have been retired.

**Why it stays.** No fix was tried. Believing an unknown machine [was undone](edges-that-missed-new-machines-never-returned.md) before, and believing one edge would let its stolen key take the machine over. A plan that is signed with the CA's key would cure all three.

**What helps.** The runbook's step: restart each old node with the cluster folder's `plan.pb` in its folder, and refound what `status` names. On real processes every node was then ready in the first two cases, once each. In the first, both stewards lost their leaders at that restart, and had to be refounded. It was not run for the third.

**Tests.** These are expected to fail, and each holds without its trigger:
`TestKnownIssueNodesThatArePutBackDoNotFollowLaterMachinesThatStillLead`, `TestKnownIssueAMachineThatIsPutBackBesideOneEdgeMissesARefoundingThroughALaterOne` and `TestKnownIssueTheFirstMachineOfOneEdgeNeverRejoinsLaterOnesAfterALostDisk`.

## Fixed by signed plans

[Signed plans](../signed-plans.md) cure all three, from feature version 8. A node takes a later plan from any machine that this plan names, since an admin has signed that. The three tests are now in `added_machines_test.go`, and expect the nodes to catch up. The three chaos seeds were not replayed, since other changes have moved every seed.
