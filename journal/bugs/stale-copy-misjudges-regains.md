# After a second loss, regains were judged by the wrong log

**Found by** a model, by reading, and shown in the simulator and in a unit test. None has been run on real processes.

## A stale copy kept a lost reservation out

**How it showed.** After one loss, a reservation was overdue, or its id's former holder had been released by its revision. The disk was lost again, and a backup from before the first loss was read before the newer one. The regain got `data_loss` for a minute, which ends a session with less time left.

**Cause.** The newer copy dropped the stale entry, and a dropped entry leaves the tombstone that no regain passes.

**Fix.** If the copy has an ending of that very reservation, the tombstone is the kind that a regain may pass. The ending and the copy's own tombstones then decide, as they do when the copies come in the other order.

**Tests.** `TestAStaleCopyKeepsNoOverdueReservationOut` and `TestAStaleCopyOfAFormerHolderKeepsNoSuccessorOut` in `core/edge`.

## A stale copy let a released reservation be regained

**How it showed.** A backup was away through the whole of one doubt, and its copy was read in the next. A reservation that had been admitted and released between the two was admitted again by its revision.

**Cause.** A revision counts as ended if the log covers its time, which `ReachesForAll` takes from the earliest extent. The stale copy brought back the extent of an incarnation whose doubt was over.

**Fix.** A whole log that is not in doubt shows that nothing is missing from before its incarnation. `Record.DoubtFrom` keeps that, and earlier extents do not count.

**Test.** `TestACopyFromBeforeAFinishedDoubtLetsNothingReleasedBeRegained` in `core/edge`.

**Cost.** The log's state has one more optional number. A log without it is read as before.

A stale copy of a run that was never confirmed had the same effect, which was [fixed later](a-log-speaks-for-too-much.md).

## A loop of reboots forgot the first loss

**Cause.** At most 256 extents are kept, and the oldest went first. That is the one which `ReachesForAll` rests on, so the log then claimed to cover an admit that the first loss had taken, and its regain would get `not_found`.

**Fix.** The earliest extent stays, and the next oldest goes.

**Test.** `TestALoopOfLossesKeepsTheExtentOfTheFirst` in `core/recovery`.
