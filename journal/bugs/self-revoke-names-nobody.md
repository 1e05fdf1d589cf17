# Revoking the token in use named no edge that still took it

**Found by** a model tester: `self-revoke-names-nobody` in the `guards` cases.

**How it showed.** `token revoke admin --dir prod`, with one edge paused, exited with 0 and named nobody.

**Cause.** The command asked how far the change had spread with the token that it had just revoked.

**Fix.** It refuses to revoke the token that it uses, and asks for another admin's credential. That also proves that somebody holds one. Carrying the survey in the change's own answer would have left a second fault: a retry after a lost answer is refused too, so the outcome stays unknown.

**Test.** `TestATokenIsNotRevokedWithItself`, in `verify/e2e`.
