# A process that took a second log freed room early

Chaos seed 400042315, which has a pair, failed with `unbacked-quota`. An edge freed a reservation's room 25 ms before its stated expiry, nine seconds after it had been deposed and had taken over again.

We first suspected a lost answer, and then the sightings of the other half. A note at each expiry showed that the edge held room for 19 ms past an expiry, where it had held it for 119 ms just before.

`clock.Count` holds all room for a little longer if its time has gained too little for a leap. Once that gain is older than any reservation, it is subtracted again. Taking a log set the gain to zero, and kept the amount that was due to be subtracted. So the hold went below zero.

A process that has just begun has no such amount, so only a later start within one process shows this. A half of a pair makes one at every takeover. By reading, so does an edge without a standby that starts again in place, or breaks to a backup's copy.

Taking a log now clears both. `TestALogThatIsTakenLaterLeavesNoHoldBelowZero` freed room 55 ms early without that. No release had the fault.
