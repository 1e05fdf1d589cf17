# A pause of the edge used up a released id's minute

**Found by** a model tester of the clients, with `pause-outlasts-dead-minute.py`.

**How it showed.** A Release was confirmed, and the edge was paused for 63 s. A copy of the Reserve reached its socket 0.2 s after the Release. The edge woke and admitted it, so the id was live for an hour with no owner.

**Cause.** The first step after the pause forgot the tombstone by the clock, before the socket was read. [A freeze](freeze-shortens-dead-minute.md) was covered, but here both clocks ran.

**Fix** (`edge/leap.go`). After a gap of over 2 s between two steps, the edge forgets no tombstone for 5 s. Nothing is logged, since a crash also closes the sockets.
A fresh minute for every tombstone, as after a leap, would cost a record each and cover nothing more.

**Cost, and what is left.** After a pause an id can stay dead for 5 s longer. A pause of under 2 s at the very end of the minute still shortens it by that much, which comes under the known issue of a Reserve that is over a minute late.

**Tests.** `TestAPauseUsesUpNoDeadMinuteBeforeWhatWaitedIsRead` in the rig fails without the fix. `TestAnIdleEdgeThatIsCutOffIsNotTakenForAPausedOne` guards the cost.

**The same mistake elsewhere.** A model tester of this fix paused a replacement through the minute in which it refuses unknown ids (`pause-uses-up-blind-minute.py`), and a Reserve from 1.6 s after the lost Release was admitted.
That minute now also lasts until what waited has been read (`blindFor`). `TestAPauseUsesUpNoMinuteAfterALostDiskBeforeWhatWaitedIsRead` fails without that, and the script holds.
