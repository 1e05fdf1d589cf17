# The gate called a wrong token a full link

**Found by** a model tester, with `wrong-token-looks-like-a-full-link`.

**How it showed.** With a `read` token, every viewer got a plain 403 on an empty link.

**Cause.** The gate took `PermissionDenied` for a rejection.

**The fix.** It gives 401, as the manual said. So does a class that the tenant may not use. There is no cost.

**Test.** `TestTheGateDoesNotCallAWrongTokenAFullLink`.
