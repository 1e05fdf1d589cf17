# Old word of a forfeit ended reservations that were admitted after it

**Found by** the simulator's new check of the copies, in chaos seed 72016800 on 9ebe14e (`copy-erased`), one seed in about 17,000. It was not shown on real processes.

**How it showed.** An operator freed a dead edge's quota. Two machines then started for that edge, and both heard of the forfeit. The first checked in and admitted. The second took over a moment later, restored those admits from the backups,
and ended them all as forfeited. It then wrote over both copies.

**Cause.** An edge acted on a steward's word whenever it was ready to, and ended everything up to its own latest position. The word can be old by then, and a book that was restored can hold later incarnations' admits.

**Fix** (`forfeitWord` in `edge/orders.go`). The word also names the run whose quota was freed. An edge of another incarnation now ends only what that run and earlier ones changed, as it already did for a forfeit from before a refounding.
Taking the list of finished forfeits from the copy in a merge would mend this seed too, but not one in which the copy comes after the word.

**Test.** `TestOldWordOfAForfeitEndsNothingThatWasAdmittedSince` in `internal/lab/sim/rig`.
