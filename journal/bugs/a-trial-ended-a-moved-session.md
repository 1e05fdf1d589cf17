# A trial ended a moved subscriber's session

**Found by** a model tester, by reading: `trial-ends-a-moved-subscribers-session`. The fix for [sessions that clung to a dead edge](sessions-clung-to-a-dead-edge.md) left it, and no release has it.

**How it showed.** An edge died during a trial, and its subscribers had gone to another. That one rejected a session only as advice, and the session stopped, in all three clients.

**Cause.** Only an admit counted at the new edge.

**Fix.** Advice counts too.

**Cost.** A session whose old edge has only missed one renewal can give up its booking there for advice at the new one.

**Test.** `TestAMovedSessionPlaysOnItsNewEdgesAdvice`.
