# A survivor that was copied after a crash told a refounding of no forfeit

**Found by** a model, as what [an earlier fix](refounding-revives-dropped.md) had left open.

**How it showed.** On real processes, a dead edge's quota was freed and booked again. All three steward machines lost power, two lost their disks, and the third's folder was copied to a new machine.
After `refound` the edge returned with 80 of 80 dropped reservations, and the edges listed 1,600 of 1,000 Mbps.

**Cause.** Such a folder discards its replica as it starts, since its original may still run. That was the last record of the forfeit. Every other discard lost it too, as after `put-back` or when a ledger is void.

**Fix** (`replica/remains.go`). A discard keeps the ledger's forfeits in the tombstone, until the node has a new replica or the steward a new generation, and a refounding asks for them too.
At a start they come from the snapshot and the entries that the log calls committed. An entry that was never committed must end nothing. Old word is as harmless as that of a replica which is behind.

**Test.** `TestASurvivorThatIsCopiedAfterACrashTellsARefoundingOfAForfeit`, whose three stories of a copy fail without the fix. On real processes, none of the 80 return.

**Cost.** A discard reads the ledger once more. The forfeits go where a snapshot has its state, which earlier releases ignore in a tombstone.

For the case that no such disk answers, [the plan now keeps the order](fence-end-went-with-its-stewards-disks.md).
