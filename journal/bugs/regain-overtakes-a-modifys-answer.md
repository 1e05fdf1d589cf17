# A session's own regain undid a Modify that it then confirmed

**Found by** a model tester, on real processes (`regain-overtakes-a-modifys-answer.py`).

**How it showed.** A cut-off edge admitted a Go session's Modify and lost its disk, and a proxy was 4 s late with the answer. `Session.Modify` returned the new path and rate, while the session and the edge went on renewing the old ones.

**Cause.** Renewals never wait for the owner's Modify, so the session regained its older terms meanwhile. That got a later revision than the lost Modify, and passed for somebody else's later change.
The same happened if the Modify's answer came before the regain's, and with the putting back of an earlier lost change.

**Fix.** The session notes a regain or put-back that goes out during the owner's Modify. It then confirms that Modify only once a Get shows its terms, at its revision or a later one. Otherwise the outcome is open, and the session renews and shows what the edge holds.
Holding the regain back would let a slow Modify end the session. Repeating the Modify could undo somebody else's change.

**Tests.** All four stories of `TestNoModifyIsConfirmedThatTheSessionsOwnMendHasUndone` fail without it. `TestAModifyThatLandsAfterTheSessionsOwnRegainIsConfirmed` guards the usual order.

**Cost.** Such a Modify takes one more round trip. It gives `unavailable`, although it took effect, if somebody else changes the terms before that Get.
