# A restarted Kamailio loses a moved subscriber's call

**Found by** a model tester.

**How it showed.** A subscriber moved to another edge during a call, and Kamailio restarted. The next refresh hung the call up, and the old edge kept its booking. 0.9.0 left that booking too, but booked the call anew if the refresh had rates.

**Cause.** `findPredecessor` looks only at the subscriber's present edge. Since [a made-up route books nothing](a-made-up-route-booked-a-call.md), a call that is not found there is refused.

**Fix.** Not built. To look at every edge would let any phone make a gateway ask the whole fleet. The other fix stays, since the bug that it ended was worse.

**Tests.** `TestKnownIssueARestartedKamailioCannotFindAMovedSubscribersCall`.
