# A released id was admitted again after a lost disk

**Found by** model testers, as `kb3-released-id-revives`, and later as `repeated-reserve-ends-its-own-session`.

**How it showed.** A cut-off edge confirms a Release and loses its disk. Five seconds later a copy of the Reserve is admitted, and nobody holds that reservation.
If its session was still running, the copy took the id from it: the session ended with `already_exists`, and its Release left the id live. Nothing was overbooked.

**Cause.** The tombstone was in the lost tail. Release 36f29d99 refused all new ids for a minute, and the rebuild of recovery gave that up for availability.

**Fix** (`admit/blind.go`, package `dating`). The minute is back, but [spares a Reserve that is dated after the loss](../dated-reserves.md). That entry has the cost, and what is left.

**Tests.** `TestALateReserveRevivesNoIDWhoseReleaseWasLost` fails without it, and the simulator's checker again fails any such admit.
`TestNewCallsPassAGatewayWhileItsEdgeRejectsLateOnes` and `TestANewCallIsAdmittedWhileItsEdgeRejectsLateReserves` show who is spared.
`kb3` itself now proves nothing, since it needs an undated new id admitted within 15 s, which no edge can tell from its late one. `released-id-stays-dead-through-its-minute` takes its place, and repeats the Reserves for the whole minute.
