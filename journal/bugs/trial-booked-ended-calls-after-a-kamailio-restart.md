# A trial booked ended calls after Kamailio restarted

**Found by** a model tester.

**How it showed.** Two calls were let through on a full link, and Kamailio restarted. One was hung up at its refresh, and both were booked once they had ended and the link had room.

**Cause.** The gateway looked for a call's former session only on the edge, which has nothing of a call that was let through.

**Fix.** It also looks among its own passes, and stops asking for the one that is replaced or ended. **It stays open if the other gateway has let the call through.**

**Cost.** During a trial, each request for a recalled call scans its edge's sessions.

**Tests.** `TestARestartedProxyTakesOverOrEndsACallThatWasLetThrough`.
