# `headroom release` claimed a tenant's reservation

A model tester listed a tenant's reservation, and released it with the same flags (`release-claims-a-tenants-reservation`). The command said "is released", and it stayed live.

**Cause.** `list` shows every tenant, and `release` acts for one. The edge confirms the Release of any id, and the command took that for an end.

**Fix.** The command reads the id first, and says so if it was not live. It still releases it, which keeps a late Reserve out, and still exits with 0. Its advice no longer names the role `read`, which cannot release.

**Cost.** One more call for each id. The test is a step in verify/e2e/operate_test.go.
