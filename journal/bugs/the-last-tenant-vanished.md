# Removing the last tenant hid what it still held

**Found by** a model tester, following the manual's "Remove one".

**How it showed.** After the removal, `list` left out the tenant's live reservations. `export` left out all of its events, and ended with success. On loopback its revoked token began to work again, as the default tenant.

**Cause.** Three places asked whether the topology lists tenants, and meant whether anything can be a tenant's. Reservations, events and the tokens in callers' hands outlast the listing.

**Fix.** The plan remembers that it has had tenants (`EverHadTenants`). Asking the edge's book would have missed the events and the tokens. The fact never lapses, which costs only a set `oneTenant`.

**Beside it**, each with a test in `verify/doors/gateway/tenants_test.go`:

| Find | Fix |
| --- | --- |
| On loopback, a tenant's token without the word `Bearer` counted as no token, and read the default tenant's emergency call. | It is refused like an unknown token. |
| A search of the fleet dropped `oneTenant`. | It passes it on. |
| With tenants, `export` failed beside its own cluster's folder. With steward machines too, `list --owner` found nothing of theirs. | Both choose their credential by one rule. The admin's token may not go to such edges, so a cluster that is founded with tenants gets a `read` token. Making one on demand would have let a listing change the plan. |
| With tenants, the default tenant's token could be revoked but never replaced, so after a leak only an admin could renew its reservations. | `--tenant default` makes one. Leaving the flag out is still refused. |
| `release --tenant` with a mistyped tenant said only "released". | It adds a note. An error would bar releases for a removed tenant. |
