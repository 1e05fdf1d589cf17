# A session lost its edge, token or tenant

**Found by** model testers, with `session-drops-its-calls-headers`, `moved-subscriber-ends-sessions` and `default-tenants-session-renews-as-another`.

**How it showed.** With no fault, sessions lapsed at their first expiry, or `Release` returned nil and ended nothing.

**Cause.** Later calls had only the client's options. They lacked the headers of `StartSession`'s context, followed a subscriber to its new edge, and took `Options.Tenant` where the edge had shown the default tenant as "".

**The fix.** A session notes its route at its admit: the edge that answered, the context's token, and the tenant that the request named. All of its calls go by that. `Client.Modify` keeps its tenant likewise.
Other metadata is not kept, since a trace id would give every session batches of its own. Where no gateway names the edge, `Options.Subscriber` is named until the edge refuses that, for proxies that route by it.

At first the context's subscriber was kept too. A model tester began 50,000 sessions at an edge with one each. Every one renewed alone, and a run of 15 s had not ended after 75 s.
A proxy that routes by the context's subscriber must now name the edge in its response, as a gateway does.

**Cost.** Sessions share batches and a backoff only with those of the same route. Not measured.

**Tests.** `TestASessionKeepsItsEdgeTenantAndToken`, `TestSessionsThatNameTheirOwnSubscribersRenewTogether`.
