# After a freeze, a released id is dead for a second

Found by a model tester on real processes: `freeze-shortens-dead-minute` in ../shared/bugs/fleet. An edge was frozen for 65 s with both clocks stopped. An id that was released just afterwards was admitted again 1.3 s later.

The tombstone was dated by the old time, which the edge still trusted, and was forgotten as soon as the time leapt.

When the time gains over 50 ms on the stopwatch, the edge now gives every tombstone a fresh minute, in slices, and forgets none until that is done (`edge/leap.go`).
Only holding off for a minute would be less work, but it is not in the log: a crash in that minute would replay the old dates against the new time. The fresh dates reach the backups too.

`TestAnIDThatIsReleasedJustAfterAFreezeStaysDeadForAMinute` in `internal/lab/sim/rig` shows it with and without a crash. The cost is one record for each tombstone after a leap, and that ids which ended before it stay dead for up to a minute longer.

One gap is left. If the edge loses power after such a Release, and before it has a trusted time again, the next start cannot tell that the date was old. Closing that would take a fresh minute for every tombstone at every start.
