# `status` did not name a member that only some edges miss

It was [left over](leader-serves-nobody.md) from moving the lead away from such a member. The cluster worked, and only the edges' logs said that a part of the network was broken.

The leader already counts the edges' complaints. It now passes on whom they are about, and `status` lists those members as a problem. One that is silent is left out, since it has a problem of its own.
Edges complain only of a member that they have been sent to, so one that has never led is not named.

The tests are `TestALeaderNamesTheMemberThatOneEdgeMissesForAsLongAsItDoes` in `lab/sim/rig` and `TestStatusNamesARunningMemberThatSomeEdgesMiss` in `serve/operator`. It costs nothing.
