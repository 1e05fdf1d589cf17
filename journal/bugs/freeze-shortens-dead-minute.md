# After a freeze, a released id is dead for a second

Found by a model tester on real processes: `freeze-shortens-dead-minute` in the `fleet` cases. An edge was frozen for 65 s with both clocks stopped. An id that was released just afterwards was admitted again 1.3 s later.

The tombstone was dated by the old time, which the edge still trusted, and was forgotten as soon as the time leapt.

When the time gains over 50 ms on the stopwatch, the edge now gives every tombstone a fresh minute, in slices, and forgets none until that is done (`edge/leap.go`).
Only holding off for a minute would be less work, but it is not in the log: a crash in that minute would replay the old dates against the new time. The fresh dates reach the backups too.

`TestAnIDThatIsReleasedJustAfterAFreezeStaysDeadForAMinute` in `internal/lab/sim/rig` shows it with and without a crash. The cost is one record for each tombstone after a leap, and that ids which ended before it stay dead for up to a minute longer.

## If the edge ends before it hears from a peer

That left a gap. After a power loss, the next start could not tell that a date was old. The test showed the same after a kill and after a clean stop, since no process saw the leap.
We had thought that closing it took a fresh minute for every tombstone at every start. But only a release that no peer's answer has followed can be misdated, and the log can say which those are (`edge/unconfirmed.go`).

A release notes the time in its own frame, unless a note stands. Once a peer has confirmed the clock half a second later, another note takes that back or moves it on. The half second is for a reply that waited in a socket through the freeze.
A start whose clock does not go on from the last process's, and one that inherits or merges a copy, takes the dates off the tombstones from the noted time on. They get new ones as soon as the time is trusted, as any undated tombstone does.

The cost is a new kind of note, and one more small frame about a second after a quiet edge's last release. Without that frame, an id that was released hours before a power loss would be dead for a minute after it.
An id that was released in the last two seconds before a reboot, or while cut off, is dead for a minute from the start.

`TestAnIDThatIsReleasedJustAfterAFreezeStaysDeadThoughTheEdgeEndsUnheard` fails without this, in all five of its ways. `TestAPowerLossDoesNotBeginTheMinuteOfAConfirmedReleaseAgain` guards the cost.

## If the edge ends as its time leaps

A model reading the code found one more gap, and the simulator confirmed it for a kill, a power loss and a clean stop. A start after the leap, and before the last fresh date, replayed the old dates against the new time and forgot those ids.

The log now notes the leap in the first frame that has the new time, and notes again when every tombstone has its date. Between the two a replay forgets nothing, a start dates them all again, and a merge dates those of the copy afresh.
The boot mark could still carry the new time past a frame that was never written, so it holds no time until that frame is synced. A crash just then is like a reboot for the clock, which waits for a peer.

Holding back every unconfirmed release at a replay would need no note, but an edge that had been cut off for hours would then start with all of its log's tombstones in memory.
The cost is two small records for each leap. `TestAnEdgeThatEndsAsItsTimeLeapsShortensNoDeadMinute` fails without this, in all eight of its ways.
