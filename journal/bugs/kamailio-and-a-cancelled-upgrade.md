# The Kamailio example and a cancelled upgrade

**Found by** a model tester.

**How it showed.** A re-INVITE was cancelled while its 183 waited for the gateway. The caller never got that 183, and got the 487 after 10 s. No release had it.

**Cause.** The proxy [held back](kamailio-lost-a-failure-after-early-media.md) only a CANCEL without a To tag.

**Fix.** It holds back both kinds. That costs nothing more.

**What is open.** If a re-INVITE's 200 crosses its CANCEL, the call is hung up. It seems that `tm` lets no cancelled transaction wait, so the proxy cannot ask. Nothing is overbooked, but the old rate stays reserved for its lifetime. An answer that needs no more could be let through. That was not built.

**Tests.** `TestACancelWhileAnUpgradesEarlyAnswerWaitsLosesNoReply`, `TestKnownIssueKamailioHangsUpIfAnUpgradesAnswerCrossesItsCancel`.

**Since then.** [A shadow call](../a-shadow-call-for-kamailio.md) has closed what was open, and replaced the known issue's test.
