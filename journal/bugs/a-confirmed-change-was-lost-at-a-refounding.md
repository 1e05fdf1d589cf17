# A confirmed change was lost at a refounding

**Found by** a model, in the simulator.

**How it showed.** A change was committed while the members of `core-s1` reached no other node. Their disks were lost, and the refounding went on from the plan before.

**Cause.** A commit takes only those members. The cluster's folder keeps a plan too, but a command with `--api` alone has none.

**Fix.** With no folder, `apply` and `token revoke` fail unless some node beyond those members has saved the plan. The change stays in force, so it can still be the remedy for dark edges. Demanding most nodes would fail every change in a fleet that is still being installed.

**Cost.** Such a command exits with 1 while every other node is dark.

**Test.** `TestAChangeThatOnlyTheArbitersMembersHaveIsNotConfirmed`.

**What is left.** A change that was not confirmed can still go. So can one whose folder and other nodes are all out of the refounding's reach, which the operator attests is not so. `TestKnownIssueAChangeThatOnlyLostDisksHadIsGoneAfterARefounding` shows it.
