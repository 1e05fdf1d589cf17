# A rescue left the lost folder's tokens

**Found by** a model tester.

**How it showed.** After the advice of `rescue finish`, the lost `all-tenants.json` still worked, and the new folder had none. A second rescue named the wrong client token.

**Cause.** The advice was a constant.

**Fix.** The command names each valid token that any folder has had, and makes a new `all-tenants.json`. It does not revoke them, since callers may use them.

**Cost.** None.

**Tests.** `TestARescueNamesEveryTokenOfTheLostFolder`.
