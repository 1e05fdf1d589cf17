# A lifted limit confirmed reservations with no event

**Found by** a model tester, on real processes.

**How it showed.** A listing showed 15 reservations as unconfirmed for want of a class limit. The limit was lifted while their edge was down. They were confirmed, and no event said so.

**Cause.** The log names the limit, and a start looked for it among each route's shares, where it no longer was.

**Fix.** If such a limit is gone, the start takes every reservation for one that was shown so.

**Cost.** In that case each of the edge's reservations gets one event, needed or not.

**Test.** `TestAnEventConfirmsWhatWaitedForALimitThatWasLiftedWhileItsEdgeWasDown`.
