# What chaos covers, as of 0.7.0

[The manual](../docs/internals/simulator.md#chaos) has the invariant. This is the rest.

## Faults

Clients send every operation, with repeats and late copies. Some name revisions in their Modifys, and some use the longest ids. The seed picks some features, such as groups, classes, tenants, atomic batches and a default `wait`, and some of these faults:

| Where | Faults |
| --- | --- |
| Network | Messages are lost, repeated, delayed and reordered. Partitions go one way or both. Lines narrow to a few kB a second. |
| Machines | Processes pause, crash and stop cleanly, also in the middle of a step. Machines lose power, and with it their boot marks. |
| Disks | They stall, die, lose their tails, or are corrupted, wiped, copied over or put back, also a region at a time. Reads of copies and of the plan fail, for a while or for good. Some disks are trusted. |
| Clones | A node starts on a second machine, while the first goes on serving clients. So does a steward's only member. Replaced machines boot again. |
| Clocks | Wall clocks are stepped by up to 20 years, and slewed by up to 8%. Oscillators are off by up to 500 ppm. Machines are suspended, or restart in another time namespace. |
| Operators | They change capacities, ttls, limits, paths and machines. They cut fibres, end fences, free dead edges, give up backups and refound stewards. They put many disks back and declare it. |

## Themes

Some seeds have a theme:

| Share of seeds | Theme |
| --- | --- |
| A fifth | Every disk is trusted, and the faults are those of the [fault model's first row](../docs/concepts/guarantees.md#the-fault-model), with fibre cuts and changes of topology. Any break or fence fails the seed, and no operator repairs anything. Most end with a blackout after which a minority of the stewards' members stays down, and every other node must be ready within 10 s. |
| About a third | Nodes restart on feature version 5 or 6 until the upgrade is finished. |
| About one in six | Changes, commands and faults are drawn blindly, and all aimed at one edge. |
| About one in 25 | A backup is cut off until its edge stops sending to it, and the edge then loses its disk. |
| About one in 26 | An edge loses its disk up to three times, while it takes a call every 0.6 ms. Its sessions come back at once and after a minute, and exactly the lost ones must be admitted again. |
| About one in 100 | An edge is left cut off for 10 to 25 minutes. |

Every member of a steward may be put back, if an edge remembers more than they do. The other faults then hold off for 2 s.
With 200 seeds or more, the summary lists the pairs and triples of those things that never occurred within one `max_ttl` plus `lease`.

When the faults end, every steward must regain its members, every backup must catch up, every fence must end, callers that keep retrying must be admitted in turn, and every link must fill again.
Some seeds then move the nodes to new machines in quick succession, which must fence nothing. Others start an edge on an empty disk beside its running machine: that machine must stop, and one `fence end` must be enough.

## Checks beside the invariant

At a break, the checker goes back to its record as it stood at the end of the log that was taken. So the tail must be undone whole, and all else must be exact: terms, ended ids, events and cursors.
Each break needs a fault of its own on that machine, or a refounded home.

It also finds each edge's records in the bytes of its copies. A copy that is said to be whole and synced must be so, and gives way only to a later one.

The simulated operator goes by what the shipped service shows. It narrows a real link as soon as `headroom link` shows nothing left to drain.
Before `fence end` it stops only the traffic of the fences that are marked as ending. So a display that misleads breaks the invariant too.
