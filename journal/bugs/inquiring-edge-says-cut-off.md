# A restarted edge said that it was cut off while it asked for bars

A model tester found it.

**How it showed.** With one steward machine and a dark node, an edge's process restarted. A request for more than its quota got `CUT_OFF`, although the steward answered and the refill came a moment later.

**Cause.** The node drops the leader's statements during [its inquiry](statement-skips-the-inquiry.md), which then takes a second. That is also how long a steward may be silent.

**Fix.** A statement that is put off, and answers the edge's report, starts that second again. The request gets `QUOTA_ON_ITS_WAY`. A barred leader still counts as silent.

**Test.** `TestARestartedEdgeIsNotCutOffWhileItAsksADarkNode` fails without the fix.

**What is left.** A request that would outlast the edge's horizon gets `CUT_OFF` until the next statement, as it always does.
