# A replaced machine broke a pair on a stale word

Chaos seed 502012603 failed with `needless-break`. A half had been given to a new machine, and the old one ran on. The standby, which had no log, told both so. The new machine broke, refilled the standby and paired with it.

The old machine was waiting for its clock. When it had that, 250 ms later, it told home that the other half agreed, and broke again. The standby had told it twice since then that it had a sound log. But a follower's word names no shift, so both were ignored, and the first word stood for six beats.

A word now lapses once the same shift shows a longer log. `TestAHalfsWordThatItHasNoLogLapsesOnceItShowsOne` failed without that. No release had the fault.

If the later words are all lost, the old machine can still break within those six beats. A replaced machine that runs on can break an edge without a standby too, and the old quota is fenced as at any break.
