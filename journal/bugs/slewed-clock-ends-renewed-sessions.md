# A slewed clock ended renewed sessions

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** Once a caller's clock had been slewed forward by about one ttl in all, its session ended just as the edge had renewed it.

**Cause.** By the client's slewed clock the edge seemed frozen, so every new reading of its time was left out, and the error added up.

**The fix**, its cost and its tests are those of [the opposite slew](slewed-clock-keeps-done-open-past-the-expiry.md).
