# Four caveats of tenants

A model tester showed four ways in which a caller escaped the tenants' rules. [The bug's entry](bugs/callers-escaped-the-tenants-rules.md) has the fixes. These are the options that were tried.

## A request with no owner

| Option | Outcome |
| --- | --- |
| Count every tenant's requests with no owner as one owner's. | Built, and narrowed. The operator's own feeds have no owner and are far above a home's limit. Both of the audit's trials with tenants lost all their transfers of quota, which are such bookings. |
| Refuse a request with no owner. | Not built. It stops the same feeds, and small requests too. |
| **Count them so for listed tenants.** | Chosen. The default tenant is the operator, who set the limit. |

A tenant still names its owners, and can make one up for each request. Only `edge_limit` bounds the whole tenant.

## A call with no token, on loopback

| Option | Outcome |
| --- | --- |
| Beside tenants, every call needs a token. | Built, and dropped. Seven of the testers' cases with tenants no longer got past their first calls, nor did a gateway that is given only `--api`. |
| Only calls of `AdmissionService` need one. | Built. The same seven failed. |
| **Every account but the node's own needs one.** | Chosen. That account can read the node's key and logs, so a token would keep it from nothing. All seven run again. |

The kernel names the owner of the connection's other end, once for each connection. A gateway asks the same of its callers, and marks the calls of other accounts.
Where the kernel does not say, as on macOS or under the systemd units, everybody needs a token.

## An older token

Nothing records whether the operator or an outsider has a token, and 0.7.0 did not record `--tenant default` either. Taking classes from such tokens would end the operator's own emergency calls at their next renewal.
So `apply` lists no first tenant until the operator has revoked them or said that they are its own. In a cluster that has tenants already, [`finish-upgrade` asks](bugs/an-older-token-went-unasked.md).

## The prefixes

Leaving them out of a tenant's directory was built. An Rx gateway with seeds and a tenant's token, which is how the manual deploys one, then found no subscriber's edge and admitted no call. It also hid nothing.

A tenant may reserve for any subscriber, and only that subscriber's edge may take the call. So for every address and edge, the tenant is told whether the one serves the other, and a search by halves finds a prefix's end in 32 calls.
Hashed prefixes would yield to the same search, offline. To break this argument, find a way to answer a tenant's call for an address that does not depend on who serves it.
The only one known is to say which addresses each tenant may name. That is a new setting, and was not built. `TestKnownIssueATenantLearnsWhichEdgeServesAnyAddress` shows both ways of learning.

## A second reading

Another model tester tried to break each argument.

| Argument | Verdict |
| --- | --- |
| No owner | It holds, for as little as it claims. |
| No token | It holds. Another account got nothing from an edge, from the gate, or in some 11,000 calls to an edge that started five times on a folder from before the tenants. The change [broke two commands](bugs/a-revoked-client-token-was-sent-on-loopback.md), which is fixed. Rx on loopback asks for no account. |
| An older token | No node can tell whose it is. But `finish-upgrade` could ask a cluster that has tenants what `apply` asks one that gets its first. It now does. |
| The prefixes | It holds. Even through a gateway, an answer names the edge's own links. |

## One wrong limit in the audit

One run of the audit's `tenants` trial, on four busy cores, called a `LIMIT_TENANT` at 3.8 s wrong. Its record was not kept. One more run each of `tenants` and `medley` had none.

The load is seeded, so both had the same request, for 8,086 kbps. Its tenant then held 783,874 and 793,060 kbps of 800,000 by the audit's count, so one reservation decides the answer.
Of those runs' 3,784 judged rejections at a limit, 11 had room by that count. Each came 70 to 80 ms after an expiry, where the audit allows 70 ms for the edge to free it.
The audit passed them since the count had been higher within the last second. At 3.8 s it is still rising, so that second adds little or nothing.

So the likely cause is an expiry that a busy edge freed some milliseconds late. That is inferred, and was not reproduced. The audit is unchanged.
