# A proposal that an election had dropped used up a command's patience

**Found by** repeating `verify/e2e`. `TestALargePlanSurvivesTheLossOfEveryStewardMachine` failed in 5 of about 35 runs at load averages of 200 to 380 on 32 cores, and in 1 of about 15 at 40.

**How it showed.** `refound` ended with "the change is not committed yet, but may still be". In the last of those logs, the Arbiter changed its leader about when each proposal was made.

**Cause.** By those logs, a plan of over 4 MiB keeps a busy leader quiet for long enough to start an election, which drops the proposal. The former leader then waited 10 s for it, which is all of the command's patience.

**Fix** (`operator/dropped_proposal.go`). The wait ends about a second after the node has heard a leader of a later term, unless the Arbiter has ordered the plan. The answer is still `unavailable`, with an open outcome, so the command tries again by the usual rules.

**Test.** `TestAProposalIsWaitedForUnlessAnElectionHasDroppedIt` fails without it. The end-to-end test's limits are unchanged.
Beside busy loops it passed 12 of 12 both before and after. Two of the runs before took 10 s longer than the rest, and none after.

**A regression.** At first any change of term ended the wait. A model tester cut the former leader off just then (`election-loses-the-log-line.py`): its proposal was committed after all, and no edge logged `cluster changed`.
A command that could reach only that node also failed without saying that its change might still be made (`open-outcome-is-not-said.py`). Both scripts now hold.
The test's case "its successor is not heard yet" fails without the condition that a leader is heard.

**Wrong guess.** The first five failures were put down to the overload alone.

**What is left.** The election itself is not prevented, so a leader that loses its term at every try still commits nothing.
