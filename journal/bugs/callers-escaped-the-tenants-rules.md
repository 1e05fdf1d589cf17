# Callers escaped the tenants' rules

**Found by** a model tester.

**How it showed.** A tenant left `owner` out and passed `owner_limit`. A token from before the tenants took the emergency class. On loopback, a call with no token released the default tenant's reservation.

**Cause.** Each took a missing name for the operator's own.

**Fix.** A listed tenant's requests with no owner count as one owner's. `apply` lists no first tenant beside older `reserve` tokens unless the operator confirms that they are its own.
Once there have been tenants, only the node's own account may call without a token, also through a gateway, and others' open streams end. [The options](../tenants-caveats.md) include a fourth caveat that stays.

**Cost.** Tenants must name owners, and other accounts need tokens. Each loopback connection with no token takes four more system calls, which was not measured.
The tester's case now stops at the question of `apply`. Its call with no token is made by the nodes' own account, and would still be taken.

**Tests.** `TestEachTenantsRequestsWithNoOwnerShareOneOwnersLimit`, `TestTheFirstTenantIsNotListedUnaskedBesideOlderTokens`, `TestBesideTenantsAnotherAccountNeedsATokenOnLoopback`, which needs root.
