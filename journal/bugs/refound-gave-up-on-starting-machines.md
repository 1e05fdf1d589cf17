# `refound` gave up on machines that were starting

**Found by** `TestALargePlanSurvivesTheLossOfEveryStewardMachine`, which failed once on a busy machine.

**How it showed.** The runbook has an operator start new steward machines and then run `refound`. If their ports were not yet open, the command said at once that no machine answers.

**Cause.** It waited up to 45 s for a machine to get the plan, but only after it had connected, and it tried that once.

**Fix** (`cli/target.go`). It first waits up to 10 s for any node to answer. Other commands still fail at once, since a stopped cluster is their likelier cause. The test that failed is unchanged.

**Cost.** Against a cluster that is stopped, `refound` takes 10 s to say so.

**Test.** `TestRefoundWaitsForMachinesThatAreStarting` fails without it.
