# A change of a large plan gave up after two tries

`TestALargePlanSurvivesTheLossOfEveryStewardMachine` failed twice while we ran verify/e2e over and over, at a load of about 150 on 32 cores.

**How it showed.** `token add` ended with "another command, or a change of leader, came first", although nothing else was changing the cluster.

**Cause.** A proposal names the leader's term, so an election between fetching the plan and proposing the next one voids the try. The command tried for 10 s and then once more.
With a large plan on a starved machine one try took most of that time, and the steward machines held several elections meanwhile. We did not find out how far the work on the plan itself provokes them.

**Fix.** Once its patience is used up, the command tries up to 8 more times while the answer is this refusal, which says for certain that the try changed nothing.

**Test.** `TestASlowChangeOutlastsAFewChangesOfLeader` in `cli/slow_change_test.go` fails without it. The end-to-end test is unchanged. Three at a time on four cores, it failed 1 of 9 runs before and 0 of 51 after, though the load beside it differed.

**Cost.** A command takes longer to give up. It still fails if every try meets an election.
