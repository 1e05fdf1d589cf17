# An edge that could not send said that quota was on its way

**Found by** reading, during [the fix for a leader that serves nobody](bug-leader-serves-nobody.md).

**How it showed.** An edge heard its steward but could not reach it. For a second in every two, a request that lacked quota got `QUOTA_ON_ITS_WAY` where `CUT_OFF` is right, and one with a `wait` was kept waiting.

**Cause.** A leader announces itself to an edge that it misses. Each announcement restarted the edge's exchange, which forgot how long it had gone unanswered. A new plan did the same.

**The fix.** Both now call `End.Resync`, which keeps the silence until an urgent message is answered. Only an answer shows that the other side hears.

**Test.** `TestAnEdgeThatHearsItsStewardButCannotSendIsCutOff`.

**Cost.** When a cut heals, `CUT_OFF` can last one round trip longer.
