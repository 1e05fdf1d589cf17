# A run could never pair, because its home had not numbered it

Chaos seeds 700103503 and 700200159 ended `stuck` at be2a78f5: two of the first 3,000 with pairs. A leader said for a minute that "the edge's home has yet to agree".

**The history.** The only steward machine was cloned. The original gave a starting edge its run number, and the clone then won the canvass and checked that run in.
That is allowed. A number is no promise, so nothing spoke against the clone's books, and a check-in is refused only for a number that is too low.

**Cause.** The account then named the run, and the register did not. Pairs had since put two more things into the register, both on the belief that home has numbered every run that it checks in.

- It takes a change of holders only from the numbered run. So the run could not pair until it was restarted.
- A check-in makes the numbered run's machine the only holder. That was now an earlier run's machine. If the standby had taken over, home listed the old leader, which then got a number and broke while the standby was serving. Chaos had not met this, and reading the code for the first fault found it.

**Fix.** Before home checks in a run whose number is of its own generation and higher than any that it knows, it records that number for the run and the machine that asks.

| Option | Verdict |
| --- | --- |
| **Record the number with the operation that gives one** | Chosen. No format or rule of the ledger changes, so it also covers a run that checks in at feature version 7 and gets a standby later. |
| Name the machine in the ledger's check-in | A new field, which cannot be used at feature version 7. |
| Let the account's run change the holders too | It mends only the first fault. |
| Have the edge ask for a new number, as after a refounding | Home would have to tell it to, and an edge of 0.8.0 would not. |

**The same number twice.** The clone can also give the very same number to another start of the edge. That was first only argued, and left. A second reader then scripted it, with the old leader asking the clone while the standby had its number from the original.
Neither run was the later one, so home checked both in, one after the other. All 108 scripted runs failed. In 98 the edge broke needlessly, in six a read found no leader, and in four an admit that the old leader had confirmed gave `data_loss`. Nothing was overbooked.

For an edge with a standby, home now refuses a check-in whose number it has given to another run. A half that hears of such a run stands by, as it does for a later one. All 108 runs then passed. Both rules are needed: with only the first the edge still breaks, and with only the second a check-in that is already on its way is taken, and the two never pair.
The ledger's rule is unchanged, since 0.8.0's replicas apply it too.

The first version of that fix passed every script, and left three of the first few hundred chaos seeds with pairs `stuck` (930001155, 930001771 and 930002019). A run that goes on alone bears the number of the run before it, so it took that run for a rival, stood by, went on alone again, and so on. The rule now holds only for a run that has a number of its own, and has yet to check in. Those seeds then passed, among 666 with pairs.

**What is left.** Two twins of an edge with no standby can still get one number in this way. That needs a second machine to run under the same id, and was [fixed later](twins-with-one-number.md).

**Tests.** `TestARunPairsWhoseNumberItsHomeHasForgotten` ends `stuck` without the fix, and `TestARunWhoseNumberItsHomeHasForgottenIsTheOnlyHolder` ends in `needless-break`. For the same number, `TestOfTwoHalvesWithOneNumberOnlyTheRegisteredOneRuns` and `TestAHalfWhoseNumberIsAnothersIsNotCheckedIn` each catch a planted bug.
