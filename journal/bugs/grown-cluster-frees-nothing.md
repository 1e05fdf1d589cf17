# A cluster of one that gains a node frees nothing

Found by a model tester of the core, with `grown-cluster-frees-nothing.py`. It takes no fault: `apply` adds a second edge, which is not running yet. Reservations then expired and were never freed, so an empty link answered `LINK_FULL`.

Expired capacity is held for as long as the clock may be ahead, which is counted from when peers last agreed with it. A clock with no peers is trusted without any such occasion. Once it had a peer, it counted from zero, and waited 57 years.

A clock that is alone now counts every reading as an agreement (`Clock.tick`). A boot mark that an earlier release left in that state has its drift counted from the boot, which errs on the safe side.
`TestAClusterOfOneThatGainsAPeerStillKnowsHowFarItMayLead` in `internal/core/clock` shows a running node, a restarted one and an upgraded one. It costs nothing.
