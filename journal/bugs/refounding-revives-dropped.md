# A refounding brought back reservations that an operator had dropped

Found by model testers: `refounding-revives-dropped` in the `fences` cases. A dead edge's quota was freed, its steward was refounded, and the edge returned with 80 of 80 live again. The edges listed 1,600 of 1,000 Mbps.

The old ledger was the only record that the edge had yet to hear of the forfeit. A surviving replica had it, and nobody asked.

A refounding now gathers such forfeits from the replicas that answer, as it does links' states, and the new ledger holds each until its edge checks in.
A survivor may be behind: the edge may have heard, checked in and admitted since. So the word names the run at which the account stood, ends only what was changed up to that run, and frees no fence.

| Other option | Why not |
| --- | --- |
| Repeat the forfeit in the new ledger | With a survivor that is behind, it drops live reservations and frees their bandwidth. |
| Put forfeits in the plan | `fence end` would need the first steward, which may be what is lost. |
| Tell the edge's backups | They are two nodes, which may well be off with the edge. |

`TestAForfeitOutlastsARefoundingAndEndsNothingLater` plays both histories, and fails if the steward keeps the word to itself.
For the case that no replica answers, [the plan now keeps the order](fence-end-went-with-its-stewards-disks.md) after all. A forfeit that was itself made after a refounding [names an inherited run](second-refounding-revives-dropped.md).

A survivor that has given up its replica [keeps the forfeits in its tombstone](discarded-replica-forgets-forfeits.md).
