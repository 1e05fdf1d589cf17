# Kamailio counts no fork that answers late

**Found by** a model tester. 0.9.0 has it too.

**How it showed.** A second fork's `200 OK` came 7 s after the first's. The caller kept that fork and ended the first, and nothing was booked. After 1 s all was well.

**Cause.** The example adds a leg in `onreply_route[RELAYED]`. That runs only while the transaction lives, which is for 5 s after its first answer.

**Fix.** Not built. The main `reply_route` sees every answer, and could add the leg once the call's first ACK has passed. Nobody was left to try such a change.

**Tests.** `TestKnownIssueKamailioDoesNotCountAForkThatAnswersLate`.
