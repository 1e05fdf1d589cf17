# An edge's clean restart made a session give way in vain

Found by chaos, in seed 91056362 of f3e7481d. A session of 2,747 kbps was refused on a lowered link, although it fitted in the end. The first guess, that an election was to blame, was wrong.

**Cause.** A check-in clears the edge's census. For the few milliseconds until the next one, the link seemed to fit, and the leader dropped its choice. It then chose the rest afresh, and a choice is tight only as a whole. The leader already waited for a missing census, but only on a link that stranded reservations wait for.

**Fix.** It waits on a lowered link too.

**Cost.** When an edge restarts or falls silent, the choice on such a link stands for up to 2 s, even if releases have made room meanwhile. No format changes.

**Test.** `TestNoSessionGivesWayInVainAcrossAFault`, with an edge's restart.
