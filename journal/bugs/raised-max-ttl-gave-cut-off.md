# A raised `max_ttl` gave `CUT_OFF`

**Found by** a model tester, on real processes of f3e7481d. Three seconds after an `apply`, 3 to 5 of 9 healthy edges rejected the longer ttl, despite a `wait`.

**Cause.** An edge renews its horizons when it gets a plan. A steward that got the plan later had used the old term, and the next renewal was up to 10 s away.

**Fix.** A steward asks for a full report when it adopts a plan, and now renews on that too. Until the longer horizon comes, an edge whose steward answers says `QUOTA_ON_ITS_WAY`, which a `wait` and the clients repeat.

**Cost.** An election renews some horizons a few seconds early.

**Test.** `TestARaisedMaxTTLServesAsSoonAsAnEdgeHasThePlan` asks each edge in the millisecond in which it gets the plan.
