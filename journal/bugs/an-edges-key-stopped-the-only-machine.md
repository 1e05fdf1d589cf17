# An edge's key can stop the only steward machine

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md). **Its fix was ported, and undone.**

There the edges stand in for the other members, and their bare word is taken, since two copies of the machine may each have drawn a secret. A made-up bar deposes the leader until `attest`, keeps a canvass from ending, or parts an honest edge from the steward.

**The attempt.** The ledger noted when an edge first repeated a tagged promise. From then on it took any bar or entry without its tag for a lie, and had nodes drop such bars. The argument was that this edge would keep any copy without the secret from leading. Its directed tests and 2,000 chaos seeds passed.

**Why it was undone.** That edge can forget. In seed 137 of `TestPromisesHoldWithTinyLimits` at 4b21f91d, a machine was cloned before its first commit. The only witness of the clone's secret lost power 50 ms after its statement, and came back with no entry to show. So the original led, with a secret of its own.
The clone then restarted, called the original's honest bars and entries false, and led in the same term. Two ledgers of one link are worse than a steward that waits.

Waiting for the witness's sync would still leave a witness that loses its disk. A secret that is in the machine's folder from the start would need no witness. That was not tried.

**Test.** `TestKnownIssueAnEdgesKeyStopsTheOnlyStewardMachine`.
