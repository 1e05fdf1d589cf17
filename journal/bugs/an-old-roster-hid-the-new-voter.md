# A recovering member never asked a voter that it did not know

Found by chaos, in [the refused work](../the-refused-work.md).

After a blackout it knew only an old roster, of which one voter was retired and one dark. The new voter needed it for a majority, so the steward had no leader.

**Fix.** It canvasses any prober that names a later roster.

**Cost.** One message for each such probe.

**Test.** `TestARecoveringReplicaLearnsTheRosterFromAVoterThatItDoesNotKnow`.
