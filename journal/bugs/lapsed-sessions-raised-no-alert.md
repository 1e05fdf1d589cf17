# Lapsed sessions raised no alert

A model tester lowered a link under Go sessions (`lapsed-sessions-raise-no-alert`). Ten were lost, and `headroom_reservations_lapsed_total` stayed 0.

**Cause.** Only an expiry was counted. A session's `Done` closes just before it, so the documented `defer session.Release` came first. An `Extend` above a lowered `max_ttl` was not taken for a refusal either.

**Fix.** A reservation whose last `Extend` was refused counts however it ends. One function, `Outcome.Refuses`, says what a refusal is, here and for the list of rejections.

**Cost.** A caller who hangs up between a passing rejection and its retry counts too.

**Test.** `TestASessionThatIsReleasedAfterARefusalHasLapsed`.
