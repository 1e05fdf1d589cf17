# An edge's key could stop the only steward machine

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

There the edges stand in for the other members, and their bare word was taken, since two copies of the machine may each have drawn a secret. A made-up bar deposed the leader until `attest`, kept a canvass from ending, or parted an honest edge from the steward for good.

**Fix.** Two secrets cannot both be in use: once an edge has witnessed a tagged promise, a copy without that secret never leads. The ledger notes when an edge first repeats such a promise, and from then on entries and bars need the tag. The leader has a node drop a false bar, and the node goes back to the others that it has had (`replica/false_bars.go`).
Believing the secret as soon as it is drawn, and keeping only the highest bar, both overbook. They are planted bugs now.

**Cost.** It needs feature version 7. A clone's bar from before that has no tag, so only a promise that was made at version 7 counts as witnessed. No test has a clone that shares the secret and runs beside its original across `finish-upgrade`.

**Test.** Those of `rig/false_bar_test.go`. The stories of `rig/false_witness_test.go` about stewards now run with one machine too.
