# A full log hung up Rx calls that stepped down

**Found by** a model tester.

**How it showed.** With an edge's log full, a call that lowered its rate was never renewed again. One that did so at the other gateway was aborted as `unconfirmed`.

**Cause.** A lowering needs a new group, which a full log answers with `unavailable`. The gateway fell back on the old terms only if the media were the same, and could not tell whether the lowering might still land.

**Fix.** After a lowering has failed, the gateway writes the old terms again. That renews the call and moves the revision, so the lowering can no longer land.

**Cost.** One more call after a failed lowering. The higher rate stays booked until the log has room. A call's first update is still aborted if it lowers the rate at another gateway and has no `Rx-Request-Type`, since the admit may have been refused.

**Tests.** `TestAnEdgeWhoseLogIsFullRenewsACallThatStepsDown`.
