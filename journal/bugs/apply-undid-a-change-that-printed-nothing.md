# `apply` undid a change that printed nothing

**Found by** a model tester, on real processes.

**How it showed.** While one admin's `apply` waited for a yes, another put a circuit into a duct. The first then succeeded, and took it out again. When the duct was cut, the cluster went on booking that circuit.

**Cause.** The command looked for another's change by comparing the difference that it had shown with the one that it would now make. Every change of an inventory prints the same line.

**Fix.** `placement.SameTopology` compares what two plans describe, and not how they print. `apply` goes on only if the cluster still has the topology that it was shown against, or has the file's already. The same rule now decides whether a file changes nothing. Other commands amend the plan in force, so they cannot undo a change.

**Rejected.** To refuse after any new version is simpler, but a reroute or a new token would then fail an `apply`, and a flapping circuit could keep one out for good. To print every detail of an inventory leaves the next unprinted field to be found.

**Cost.** An `apply` that loses a race, or that changes nothing, writes the topology out twice in memory.

**Test.** `TestApplyUndoesNoChangeThatCameAfterItsQuestion`.
