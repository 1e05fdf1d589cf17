# An undone lowering ended sessions on another link

**Found by** a model tester, on real processes ([the trial](../trying-giving-way-and-the-export.md)). [Pardons](../pardons.md) had brought it in.

**How it showed.** A link was lowered by mistake, and raised again. All 12 sessions that it had refused meanwhile expired. They also crossed a second link, which had room for them, but was over its capacity beside a dead edge's quota.

**Cause.** A session that one link refuses is counted as going on every lowered link that it crosses, so that those can pardon others. That count was a refusal like any other. Only a surplus could end it, and a dead edge's quota leaves none.

**Fix.** Such a link counts the session as going, but does not refuse it.

**Options.** Counting it only on a link that has asked for refusals needs no flag, but leaves the bug on any link that has asked once.

**Cost.** If the second link has pardoned another session for that room, it must then refuse one again. If an atomic batch renews or ends such a session and is then taken back, the count becomes a refusal, as before this fix.

**Test.** `TestASessionThatOnlyOneLinkRefusedRenewsOnceThatLinkIsRaised`.
