# One table of who may call

## The problem

Model testers found [five calls that skipped a guard](bugs/each-method-chose-its-own-guards.md), all of them new in 0.9.0. A method's role came from a switch with defaults by service, its tenants from a second list, and its size from whichever helper
added its route. A call that lasts had to remember to watch its token. The gateway had its own lists of streams, of sizes and of pages that need no token. A new method got defaults, and nothing failed.

## Where the rules stand

| Option | Why not |
| --- | --- |
| Options in the `.proto` files | They would be part of the published contract, and `/metrics`, `/gate` and gRPC's own services have no such file. |
| Arguments of each route's registration | The gateway serves none of the methods, and would still need its own lists. |
| **One table, in a package that nodes and gateways import** | Chosen. The others were not built. |

Each rule has a role, a scope, a size and a shape. Adding a route without one stops the program as it starts, and a test compares the table with every service in the protobuf registry.
The table cannot make a handler keep to the caller's tenant. So another test calls every rule's path with other tenants' tokens, and looks for an id in the answer.

`ListRefused` could have needed a token that sees all. It leaves other tenants out instead, as `ListEvents` does, so an export that has the callers' token goes on working.

## Ending calls at a revocation

Each stream had a goroutine that looked at its token every 400 ms. Giving every call one would cost the short ones too much.
Now a token's right to call is a context, one goroutine looks for a new plan, and each call that has a goroutine ends with that context.

- The first idea was to do that in the guard's HTTP handler. Connect answers `canceled` if the context has ended before the body is whole, where the caller should hear `unauthenticated`. So it wraps the method instead.
- A read ends with `unauthenticated`. A call that changes something ends with `unavailable`, since it may have taken effect.
- A plain `Reserve` or `Ensure` has no goroutine. It is open only while it waits for a sync or for quota. The edge ends the latter by the plan's tokens, with `permission_denied`, since the core has no outcome for a bad token.

## Sizes

A bound in bytes is not enough: 1 MiB holds half a million empty orders. The gRPC door already counted the messages within a request before decoding it. Connect's protobuf codec did not, for any method, and now does.
A notification is read twice: once to count its alerts, which allocates nothing, and once to decode them, after that memory has been taken from the token's share.
Decoding one alert at a time would have copied a single large one, and left the list of orders uncounted.

## What it costs

A plain call looks its rule up in a map, where it went through two switches, and no longer looks its token up a second time. That was not timed.
A gateway on loopback asks an edge about each scrape of its metrics, unless that comes from its own account with no token.
