# An Rx update hid a raise that the edge had lost

**Found by** a model tester.

**How it showed.** An edge lost a raise to 2,064 kbps with its disk. A refresh came before the gateways had listed it again, and the call went on with 64 booked.

**Cause.** A loss was noticed only as a lower revision, and the refresh lifted that.

**Fix.** A gateway that finds another revision than it knew, with other media, asks the edge whether the known one was lost. It does so before an update and after each listing, so it does not matter which gateway took the refresh.

**Cost.** One more call to the edge, only in that case. A raise that no gateway remembers is still not noticed.

**Tests.** `TestAnUpdateAtAnyGatewayHidesNoLostRaise`, `TestAnUpdateAtANewGatewayHidesNoLostRaise`.
