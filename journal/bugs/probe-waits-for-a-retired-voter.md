# A recovering replica waited for ever for a retired node

Found by chaos with tiny limits, in one seed of about 15,000, as `stuck`.

**How it showed.** A steward had three of its five members, and no leader for as long as the run lasted. One of the three had lost power before it learnt of the last change of members, and stayed in recovery.

**Cause.** Its probe asked the voters of the roster that it knew. Two had lost their disks, one answered with the same old roster, and the last had been retired since. A retired node is turned away, so not everybody had answered,
and the canvass that finds a later roster never began. The member that knew that roster kept asking it for a vote, which a recovering replica does not give.

**Fix.** A voter on a retired node counts as one that has no replica, which is what retiring it attests. The probe then canvasses every node, as it does when the others are wiped.

I first meant to have the probe ask back whoever shows a later roster. That needs the other side to speak first, and still leaves a wait for a node that cannot answer.

**Test.** `TestARecoveringReplicaDoesNotWaitForRetiredVoters` fails without it. It costs nothing.
