# Trying the fixes of rival refoundings

A model tester read 6ebab744 to 8f816878, and tried them on real processes for about a quarter of an hour. It found no bug that they had caused.

## What held

| Trial | Result |
| --- | --- |
| Most members of `core-s1` lose their disks, in a fleet that is mixed with 0.9.0 at random. The nodes then swap releases, are all upgraded, finish the upgrade and restart, with six losses in all. The command is of either release, and half of the time it is killed part of the way and repeated. | Every refounding ended, with three steward machines on trusted disks, with five on untrusted ones, and with none. |
| Two commands race through machines that cannot reach each other, 0, 0.3 and 0.5 s apart, while four edges fill a link. | Each time both ended, 1,000 of 1,000 Mbps were admitted, and every node took the next plan. |
| Sixteen earlier cases of refoundings, put-backs, rescues, outages, alarms and pairs' addresses | All held. One more is [below](#what-stays-open). |
| `init` and `check` with eight pairs of addresses | They do as the reference says. |

With no steward machines, an edge that had lost its disk along with other edges was catching up for a minute, which outlasted the script's first patience of 25 s. That looked like a bug, but a fleet that was all on 0.9.0 waited too, until its run was ended after 35 s.

## The second reading

- **The three tests that had not been seen to fail** each do so without their fix. The test of outvoting also fails if an edge may ask for a promise. No test shows that `init`, `apply` and `check` call `CheckNewPairs`.
- **`undoesClonesPlan`** keeps chaos to a limit that 0.9.0 already stated, in the same words. It acts only when no other node has saved the newest plan, and the original leads again.
- **Seed 800044085** is that limit, going by [its story](bugs/a-clones-plan-that-no-edge-saved.md). Nothing in the original's reach told it of the clone's plan, and a steward of one member must be able to lead by itself.
- **`mayRefoundArbiter`** lets more orders through than before, so it is stricter. But it admits a rival only if the two share a node with authority. So with steward machines chaos never leaves the decision to edges, and its promises pass any cut.
- **The new entry in the limits** is a part of what the operator has attested since before this change. Two sides that share nothing cannot learn of each other, so both grant. The entry read as if only one second were unsafe, and now says both. That two plans of one rank stay apart after the partition has healed could be mended, and [the options](one-plan-for-a-generation.md#the-options) say at what cost.

## What stays open

**Edges that are restored from before the steward machines were removed cannot be refounded.** An earlier tester found it on 0.9.0, and it still shows. `Service.commit` asks whether the node has authority in the restored plan, and not in the signed one that the command carries. No fix was tried, since it changes who may order a plan, and nobody would have been left to test it.

These leads were not followed:

- The command that loses a race seems to print the founders of its own refused order as if they had been chosen.
- An order is not protected if the node that takes it runs 0.9.0, or if all that it shares with its rival do.
- `countOn` compares a generation with its plan's date, and not with the time. If a release before 0.9.0 has left a small generation with a date in the future, an order that is tried again would name the same generation and be refused.
- The command of 0.9.0 does not count on, so the same would befall it after any refounding by a fast clock.
