# Four caveats of tenants that stay

A model tester showed the four caveats that [Tenants](../docs/tenants.md) states. None was changed, and no fix was built. These are the reasons.

| Caveat | Why |
| --- | --- |
| A request with no owner escapes `owner_limit`. | The caller names the owner, and could as well make one up for each request. Refusing would stop honest callers, and no other. `edge_limit` is what binds a tenant. |
| A tenant reads every edge's prefixes. | Prefixes belong to edges, and not to tenants. `Fleet.EdgeOf` and an Rx gateway need them, and calls with `Headroom-Subscriber` would tell them anyway. |
| An older token may use any class. | It is the default tenant's, and nothing says whether the operator or an outsider has it. |
| On loopback, a call with no token is the default tenant's. | Asking for a token once a tenant is listed would close this, but that `apply` would end the sessions of the operator's own callers. |
