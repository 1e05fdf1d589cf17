# A refounding loses a topology or a `link-down`, or an undone topology comes back

Found by model testers on real processes: `ka4-newest-topology-lost` and `kh7-refound-must-be-repeated` in the `known` cases, and `issued-disk-imposes-undone-plan`,
`folder-keeps-undone-plan` and `link-down-lost-in-refounding` in the `operator` cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link that was lowered to 400 Mbps admits 1,000, and a revoked admin token works again. | `refound` asked only the nodes, while the folder that it ran from held both changes. | Refounding the Arbiter starts from the folder's plan if that is newer, and shows what it keeps. |
| After a put-back, a newly issued disk spreads the undone topology to every node. | Generations were counted, so two histories had the same one, and the undone one had the higher version. | A generation is the second of its founding, or else one more than the last. No plan may take one back. |
| Issued disks never serve, and an added edge gets no folder. | The folder ignored a plan with a lower version, and told new nodes by their count. | It follows the later founding, tells nodes by name and number, and sets aside the folders of nodes that were undone. |
| A cut link comes up with no `link-up`. | The surviving replica was discarded, and edges told a steward only of links that they share. | The founders get the survivors' states with their order, edges tell all that they know, and a restore takes the states in a copy. |
| `refound` exits with 0, and the steward never gets a leader. | A founder that restarts forgets its order, which was given before a survey of 1.5 s. | The order is the last step before the proposal. The command waits for the outcome, and refounds again if most founders have no replica. |

## Options

- **Refuse while the folder is newer.** That was the testers' sketch. But the folder is always newer after a put-back, so the manual's recovery would need a flag, and the flag would undo
  revocations. The folder's plan was committed, so keeping it loses nothing. `--api` without `--dir` still starts from the nodes' plan.
- **Found every steward that the folder's plan refounds.** Such a generation has been founded once, and may be granting beyond a partition. Only the Arbiter's founders get an order,
  and an order now names one steward, so that a founder which lags cannot take it for an earlier one.
- **Put the date in `Rank`.** It is in every ping and in stored logs. The generation has room for a date until 2106, and needs no new format.
- **Refound again whenever no leader comes.** The operator attests that the old members are gone, which says nothing of new ones that are cut off. So all founders must answer.
- **Fail whenever no leader comes.** Built first, and wrong: a lone survivor founds the steward and then waits for the replaced machines, which is the manual's order of steps.
  The tester's case passed on that exit status alone.

## What it costs, and what is left

`refound` waits up to 10 s for a leader. A generation rests on the operator's clock: one that is behind the refounding of an undone history does not outrank it, unless the folder holds that history.
A change that was made with `--api` alone, and reached only the lost disks, is lost: nothing that survives tells it from one that was never made. A node that leaves a higher version logs that.

## Tests

`refound_test.go` in `config/placement` and `serve/operator`, `nodedir/refounding_test.go`, `TestARefoundingKeepsWhatOnlyTheFolderKnowsAndEndsWithALeader` in `cli`, and `link_states_test.go` in the rig.
