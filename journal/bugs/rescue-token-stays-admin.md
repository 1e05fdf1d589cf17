# The rescue token stayed an admin's for good

**Found by** a model tester: `rescue-token-stays-admin` in the `fences` cases.

**How it showed.** After `rescue finish`, a copy of `rescue.json` could still add an admin token. `token list` did not show it, and `token revoke` did not know it.

**Cause.** An edge takes the token for as long as `rescue.sha256` lies in its folder. Finishing deleted only the operator's own copy of the token.

**Fix.** The change that installs the new tokens also lists the rescue token's digest with no role, and an edge refuses a digest that is listed so. That is the form that a revoked founding token already has, so no format changes.
Having each edge delete the file would have missed an edge that is down, or a folder that is put back. A rescue that an earlier release finished left no such entry, so the changelog says to remove those files.

**Test.** `TestALostFolderIsRescued`, in `verify/e2e`.
