# Two refoundings split the fleet between two plans

**Found by** chaos seed 800042304, and then by a model tester on real processes.

**How it showed.** Two operators ran `refound core-s1` at once, through machines that could not reach each other. Half of the nodes then refused the reroute for a cut fibre, with "another plan was signed in this one's place".

**Cause.** Both plans had one generation and one version, and nodes compare only those.

**Fix.** Each node [promises a generation to one order](../one-plan-for-a-generation.md). Chaos now gives a rival order in three of ten tries, and no longer waits for one of the same generation.

**Cost.** One more round of questions when `core-s1` is refounded.

**Test.** `TestTwoRefoundingsInOneSecondLeaveOnePlan`, `TestOnlyOneOrderGetsAGenerationOfTheArbiter` and `TestRefoundCountsPastAGenerationThatIsPromised`.
