# Status blamed a dead edge for a planned move

**Found by** a model tester, on real processes (`advice-blames-a-dead-edge.py`).

**How it showed.** Two steward machines of three were moved, the third had an empty disk, and an edge was stopped. `status` said to power that edge up, which did not help. It named neither `attest all` nor the danger of attesting an old copy.

**Cause.** The advice for rebooted members that wait for every node replaced the general advice, although `status` cannot tell a reboot from a move.

**Fix** (`leaderless` in `operator/problems.go`). The general advice always shows, and names the edge as the remedy if the members have only rebooted.

**Test.** `TestADeadEdgeHidesNoAdviceForAPlannedMove` fails without it.

**Cost.** None.
