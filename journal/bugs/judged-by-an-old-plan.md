# A start judged requests and tokens by a plan that might be old

**Found by** model testers: `old-disk-calls-live-id-invalid` in the `reports` cases, and a model tester of the clients with `new-disk-refuses-token`.

**How it showed.** On a disk from before an `apply`, the repeat of a live Reserve got `invalid_argument` for its path. On an empty disk a valid token was called revoked for 0.75 s, which ended 10 of 10 watches for good.

**Cause.** Both answers are final, and both came from the folder's plan before the node had heard from anybody.

**The fix.** The edge knows its plan to be current once a backup has vouched for its log, if neither that log nor any peer's ping names a later one. Until then an unknown path, link, class or token, and a ttl above `max_ttl`, give `unavailable`.
A process that goes on in the same boot is vouched for already, so it answers as before even when cut off.

**What is left.** A token that the old plan knows is believed meanwhile, although it may have been revoked. The edge behind it restores first and admits nothing. Refusing it would shut operators out of `status` and `attest` on
the very node that is waiting for its backups, and no node that is cut off can know of a revocation.

**Tests.** `TestAnOldDiskCallsNothingInvalidByItsOldPlan` in `internal/core/edge`, and `TestATokenIsNotCalledWrongByAPlanThatMayBeOld` in `internal/serve/server`.

**Cost.** A caller with a wrong path or token at such a start retries until the edge has caught up.
