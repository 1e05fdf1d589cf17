# Attacking the recovery rules in Spin

The rules for what a start may believe were a page of prose, and two earlier drafts of it had had holes. The task was to
model the whole before it was built, and to show that each rule is needed.

## What the attack found

Most holes came from writing the model, before Spin ran. Each then became a switch, and Spin gives a counter-example for it.

| The rule as first written | The hole | The rule now |
| --- | --- | --- |
| A close is noted in the mark before it leaves. | A copy of the disk is a way of leaving. The close is synced, the process dies, the copy starts elsewhere, and this disk loses its tail and resumes. | The mark is voided before the close is written. |
| A start takes releases while it waits for its witnesses. | A second start from the same closed disk wins every steward, and the released id is live again with no doubt. | No release is acknowledged before one check-in. |
| Kept reservations take their bandwidth from the fence. | One steward's credit arrives as a grant before the other has answered, and the edge takes it for slack. | What is kept counts as used from the start, and is ordinary only when quota covers it. |
| The command ends the fence that it shows. | If a steward has yet to check the run in, the old machine can boot, admit there, and have that later fence ended too. | The command needs every check-in, and lapses with its incarnation. |
| A dead edge's quota can be freed. | The edge returns on a trusted disk, with reservations and no quota. | It ends them before it checks in. |
| A trusted disk is safe unless nobody could hear the edge. | A start admits after one backup and one steward. If only another steward has heard more, it overbooks until that one speaks. | The stated limit names the first witnesses to answer. |

One more was found on paper and is outside the model. The second copy of the position can be neither ahead of the log,
which would put a plain power loss in doubt, nor durable before the answer without a second sync. So it lags by up to a second.

## Making it fit

| Version | Result |
| --- | --- |
| Faults, check-ins, statements and reports as separate steps; quota in the log | Stopped at 5 million states with a single restart |
| Faults folded into the start; an exchange as one step; state that no start can read is erased | 6,063 states with one restart, and 1.2 million with two |
| All features together with two stewards, or with operators and two restarts | Stopped at 6 to 8 million states after 35 s |
| Nine searches, each with some of the features | The largest has 3.2 million states. The whole script takes 59 s on four cores. |

Three choices did most of it.

- **A position is a bit.** A log is the set of versions that it includes, and a write makes a new version only if some copy
  holds the present one. That stands for run, position and checksum at once, and needs no bound on writes.
- **One reservation.** Spending twice shows without a second one, because the assertion adds every running copy's slack to what was promised.
- **No messages.** The escrow model has the late and lost ones. The cost is that a race between a message and a rule of
  recovery is left to the simulator.

A search of three starts with clean stops also passed, at 12.2 million states. It is too slow for every run.

## A wrong turn

Scratch variables were `hidden`, to keep them out of the state. With the assertions in a `d_step`, Spin no longer restored them when
it backtracked, and every search failed at its second state. They are now ordinary variables that each step resets.

## What the model missed

The simulator later found an overbooking that the model cannot show, since the model restores from a backup in one step. See
[the checker's journal](checking-incarnations.md). Late copies and refounding [were added later](finding-refounding-faults.md).
