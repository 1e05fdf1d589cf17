# A client followed an address to another edge

**Found by** model testers: `go-client-leaves-its-edge-for-a-reused-standby-address` and `go-client-never-learns-a-moved-standby`.

**How it showed.** A retired standby's machine became another edge's standby. A Go client compared the two edges' run numbers, and booked at the wrong one. Python and TypeScript did so after any failure of their first address. A Go client also ignored the new address of a half that had moved.

**Cause.** A client took a given address for a half of its edge for good.

**Fix.** `GetLead` shows which half is the edge, by the `standby` field that its nodes already had. A Go client settles on the edge of its first address, and passes over a half of any other. It notes the address that each half gives as its own, and so sees a move. Python and TypeScript, given two addresses and no edge or subscriber, learn the edge from the first leader and name it in each call.

Comparing the pairs' ids alone would have missed a standby's id that is used again, so that is only for the answers of 0.9.0. Go names the edge only in a call to an address that has not just claimed the lead, so that other calls cost no more. A client that starts while its first address is dead has to believe the second, unless it is given the edge's id.

**Cost.** Python and TypeScript make one more call at first. A Go client may start 250 ms later if its first address is dead and is not spelled as the edge spells it.

**Test.** `TestNoCallIsDecidedAtAnAddressThatHasJustPassedToAnotherEdge`, `TestALineStaysWithItsEdgeWhenAnAddressPassesToAnother`, `TestALineLearnsWhereAGivenStandbyHasMoved` and `TestAClientBooksNothingAtAnAddressThatIsAnotherEdgesNow`.
