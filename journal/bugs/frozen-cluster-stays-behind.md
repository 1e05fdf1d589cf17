# After a freeze of every machine, the cluster's time stays behind

Found by a model tester on real processes: `freeze-leaves-cluster-behind` in the `fleet` cases. Three machines were frozen for 20 s, and their wall clocks were put right a second apart. Minutes later, admits still stated an expiry 20 s short.

A node whose wall clock leaps asks its peers, is told the old time, and is trusted again. It then gives the old time to the next one that asks. So no node ever learnt that all the wall clocks agreed.
[The time's journal](../time.md) had met this for small leads, and passed over sending both times because that changes the peer protocol.

A Pong now has the wall clock too. A node adopts a wall clock that is far ahead once all of its peers' but one agree with it, and is then untrusted until a peer's time confirms that (`clock/behind.go`).

A majority of the replies so far would be quicker, and is the rule for a node that is unsure. But a leap ahead ends reservations, and two machines with one bad time server would then lead each other astray.
All but one is just what the guarantees assume. Its price is that a node with two silent peers does not leap by itself, and waits for a majority of those that answer to have done so.

`TestAClusterThatWasFrozenWholeFollowsItsWallClocksAsTheyArePutRight` in `internal/lab/sim/rig` shows it for 2, 3 and 6 nodes, and `behind_test.go` has the threshold. At the leap, a node may answer `CLOCK_SUSPECT` until its peers have followed.

A test that two wrong wall clocks of six move nothing failed on one seed of three, before this change as after it. That is outside what the guarantees assume, and was left.
