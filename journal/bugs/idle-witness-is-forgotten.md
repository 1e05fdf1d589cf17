# An idle edge forgot its witness when it lost power

Found by reading, and confirmed in the simulator.

**How it showed.** The steward's machines were put back while the one edge with a new grant was cut off. Two idle edges had renewed their horizons since the snapshot, and would have objected, but they lost power too. The old ledger led again.

**Cause.** A witness went into the log only with the next frame, and an idle edge writes none. That is enough for the edge's own admits, but an edge also speaks for those that are out of reach.

**Fix.** A new witness calls for a frame of its own, at most once a second. `TestAnIdleEdgeBearsWitnessAfterAPowerLoss` in the rig fails without it.

**Cost.** An idle edge syncs one small frame in each renewal period, which is 10 s by default, and ships it to its backups. Writing only at a clean stop would have been free, but the likely case is one power cut under both the members and the edges.
