# With `client` revoked, `status` failed at the edges that were stuck

**Found by** a model tester of the clients, with `revoked-client-blinds-status.py`. One of our fixes made it.

**How it showed.** An edge was restarted while it was cut off, and `headroom status e0` said only that the edge did not know the token.

**Cause.** An edge that may have an old topology now refuses an unknown token with `unavailable`, and not `unauthenticated`. The commands turned to the admin's credential only at the second.

**Fix.** Both sides share that error (`api.ErrEarlyToken`), and the commands treat it as any refused token, whether they name an edge or look for one.

**Test.** `TestTheAdminsTokenStandsInForARevokedOneAtAnEdgeThatIsStarting` in `internal/cli`.
