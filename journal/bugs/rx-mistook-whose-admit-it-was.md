# Rx mistook whose admit it was

**Found by** a model tester.

**How it showed.** Ten calls got 5012 at one gateway and 2001 at the other, and the first then aborted and released them all. A call that got 5012 twice at one gateway stayed booked.

**Cause.** An unanswered admit was recognized by its expiry. Any later admit has a later one, and a second attempt overwrote the time of the first.

**Fix.** Each admit and change draws a new tag for its groups. The gateway remembers those of all its unanswered attempts, and releases only reservations that still have one, at the revision that it read.

**Cost.** An edge that refuses every change delays that release. It also fails a call's first update at another gateway, unless the peer marks that as an update.

**Tests.** `TestAFailedAdmitIsNotUndoneOnceAnotherGatewayHasGrantedIt`, `TestASecondFailedAdmitDoesNotHideTheFirst`, `TestUnderFaultsAPeerHasWhatItWasGrantedAndNothingOnceItHasEnded`.
