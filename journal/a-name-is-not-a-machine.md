# A name is not a machine

Nodes know each other by name. A replacement gets its predecessor's name, and the old machine may run on or boot again. Model testers showed four harms on real processes of 0.9.0: [two leaders](bugs/a-replaced-leader-passed-for-the-standby.md), [a pair that stalled for good](bugs/a-replaced-half-stalled-its-pair.md), [an evicted replacement](bugs/an-old-machine-evicted-its-replacement.md), and [a loss between twins with one number](bugs/twins-with-one-number.md).

Two things are kept apart. **Safety rests on logs alone,** and holds if two machines never hear of each other. **Ending the old machine** is done on the best word that can be had.

## Safety: one frame tells the two apart

`twins.pml` has a pair with three machines. It was written to check the obvious fix, which is to compare runs as well as positions. With a leader's crash it failed all the same, and that was [a new loss](bugs/two-machines-reached-one-pairing.md).

| Option | Verdict |
| --- | --- |
| Never refill a standby while home may list it | It cures the first story. But a pair that is cut off from home would then stop after any crash of its leader that loses a frame. |
| Name the standby's disk in the pairing, the ledger and each acknowledgement | It is the direct way, but needs three new fields, and so would leave feature version 8 open. Not built. |
| **Begin each pairing with a frame that only one shift is sent** | Chosen. Home already keeps a position for each pairing. It needs no new field, and no more frames, since the pairing wrote one anyway. |

Our first model acknowledged a frame in the step that sent it. That hid the need for one receiver, which shows only when an acknowledgement is lost.

## Positions

A mark's position is private now, and is read by naming a run. A `wire.Point` has no order at all. Porting the code showed that `Shipper.holds` [had the same mistake](bugs/a-stop-took-an-earlier-runs-copy-for-its-own.md).

We meant `Mark.Compare` to call two runs with one number equal. But a run that goes on alone bears its predecessor's number, and its copies rank by length in over twenty places. So `Compare` still ranks those by length, and is never used to ask whether one log has another's frames. The one choice between true rivals, in a break, goes by `Lineage.Before`.
`m.In(m.Run)` still gives a bare position. Code that writes a log needs that for its own frames, and it is easy to search for.

## Ending the old machine

Messages go to whichever machine of a name spoke last. So nobody can ask the successor whether it lives, which is what sank [the two earlier attempts](waiting-in-both-histories.md).

| Option | Verdict |
| --- | --- |
| Home waits for the present run's next report | Up to 21 s for an old disk that returns because the new one has died. It was built and undone before. |
| Send a probe on every connection of a name | Only the fault would pay. But the transport drops one of two connections with a node, and that may be the successor's. Argued only. |
| A node dials its own address | It ends the new machine if that starts before the address has moved. Argued only. |
| **A successor says every second that it runs, as steward machines do** | Chosen. The message, the disk's age and the rule "the newer disk wins" all existed, so it works at feature version 8. |

An edge on the disk that `init` made sends nothing, unless home names a later run than its log has. It then asks for half a second, and for up to 1.5 s after a newer disk was last heard. With steward machines only those and the other half are believed, so a stolen backup cannot end an edge.

What went wrong on the way:

- A wait of two periods failed a story that allows an old disk 2 s. One and a half are enough.
- An old machine that is found out of date resets its disk's age, for the stewards' sake. At its second boot it was then the newer one. `Hosting.Came` keeps the first age.
- A standby that spoke once a second let the old machine draw the leader's frames for over 0.4 s, so the pair parted. A standby now speaks with every beat, and does not answer frames that are for another shift.
- The wait was sent as a ground that feature version 7 lacks, which chaos found in 9 of 600 seeds. There is no wait at that version.

## Chaos

Two plots replace a half that runs on. Their first version did not catch the old `NeedsBase` in 96 seeds with pairs, since the old machine exited before its tail mattered. They now lose all word of twins for 2 s, and caught it within 81.

The checker no longer forgives a pair's break because a replaced machine may have spoken, nor excuses every machine of a pair that has parted. It still lets a replaced machine go on alone, since one that is cut off can learn nothing. It also still excuses the disks that a new run leaves behind.
Seed 822000391 then showed a false alarm that was older: a standby lost its excuse because it matched a leader that a twin had already deposed. That leader must now have the newest run.

## Cost

- An edge whose disk is not its first sends two or three small messages a second. After a restore of a whole fleet, every edge does.
- A standby sends its leader ten more a second, and a leader one. No request's path has a new step.
- A start from an outdated log, which must break anyway, takes 0.5 s to 1.5 s longer.

## What is left

A model tester has since [found and closed three more cases](trying-replaced-machines.md), which also has a paired successor show itself to home.

An old machine still evicts its successor if the two disks are equally old: exact clones, or two installations of the folder that `init` made. So it does if its disk was wiped, and it first ran on that after the successor had started. It also does if no node that it reaches has heard the successor for 1.5 s, as when that is rebooting. The successor takes the edge back at its next start, since its disk is still the newer. A replaced machine that is cut off from everybody cannot learn anything, and goes on as [the limits](../docs/concepts/limits.md#no-machine-runs-twice) say.
