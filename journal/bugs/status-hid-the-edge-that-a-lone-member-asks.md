# Status did not name the edge that a lone member waits for

**Found by** a model tester, on real processes (`advice.py`).

**How it showed.** The only steward machine rebooted while an edge was stopped. `status` advised checking ports, attesting or refounding. Starting the edge gave a leader in a second.

**Cause.** The advice named silent edges only where a member had lost its disk. A lone member asks every node too.

**Fix** (`leaderless` in `operator/problems.go`). It names them for a steward of one as well.

**Test.** `TestStatusNamesTheDeadEdgeThatALoneMemberAsks` fails without it. The script holds.

**Cost.** None.
