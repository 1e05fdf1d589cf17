# An edge that could not send said that quota was on its way

**Found by** reading, during [the fix for a leader that serves nobody](leader-serves-nobody.md).

**How it showed.** An edge heard its steward but could not reach it. For a second in every two, a request that lacked quota got `QUOTA_ON_ITS_WAY` where `CUT_OFF` is right, and one with a `wait` was kept waiting.

**Cause.** A leader announces itself to an edge that it misses. Each announcement restarted the edge's exchange, which forgot how long it had gone unanswered. A new plan did the same.

**The fix.** Both now call `End.Resync`, which keeps the silence until an urgent message is answered. Only an answer shows that the other side hears.

**Test.** `TestAnEdgeThatHearsItsStewardButCannotSendIsCutOff`.

**Cost.** When a cut heals, `CUT_OFF` can last one round trip longer.

## The silence could outlast the cut

**Found by** a model tester of the clients, by reading. It was not shown on real processes.

**Cause.** A full statement that came between `Resync` and the edge's next report made that report routine. Only the answer to an urgent one ends the silence, so the edge read as cut off until it next had something urgent to say.

**The fix.** An end that is still unheard keeps asking for an answer. `TestASilenceEndsAlthoughAFullMessageComesRightAfterAResync` shows it. It costs at most one full exchange for each cut.

The same reader doubted the `Restart` for a new leader's statement. That is right as it is: a leader sends statements only to an edge that it has heard in its own term.
