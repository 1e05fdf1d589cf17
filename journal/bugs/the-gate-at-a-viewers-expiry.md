# The gate at a viewer's expiry

## A piece outlasted a refused viewer

**Found by** a model tester. When the edge rejected an extension, the gate said 204 up to the old expiry, so the last piece could be sent with nothing booked.

**The fix.** It gives 403 unless over half a `ttl` is left, which is what every other 204 stands for.

**Cost.** Such a viewer stops half a `ttl` sooner.

At first a gateway knew the time left only from an admit or an extension. A model tester restarted one beside a fenced edge, and it refused a viewer who had 9.8 of 10 minutes left.
It now also goes by what the edge says when it shows the reservation. An edge of 0.7.0 does not say, so upgrade edges before gateways.

**Test.** `TestTheGateAllowsNoPieceThatMayOutlastARefusedViewer`.

## A returning viewer needed room twice

**Found by** the test with nginx and ffmpeg, which had been made to wait. A reservation reads as expired 65 to 250 ms before its capacity is free, so a viewer who came back just then stood in its own way.

**The fix.** A viewer with an id that has ended is tried once more, 300 ms after a rejection for want of room. That test no longer waits.

**Cost.** On a full link, such a viewer's 403 takes 300 ms longer.

**Test.** `TestAViewerWhoReturnsAtItsExpiryNeedsRoomOnlyOnce`.
