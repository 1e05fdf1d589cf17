# A revoked client token was sent on loopback

**Found by** a model tester, as a regression from [requiring tokens beside tenants](callers-escaped-the-tenants-rules.md).

**How it showed.** A cluster on loopback had a tenant and steward machines. After `token revoke client`, `reserve` and `release` failed, although the nodes' own account needs no token.

**Cause.** Commands had begun to send the folder's `client.json` there, valid or not.

**Fix.** They send none if the folder knows it as revoked, or lacks it. It costs nothing.

**Test.** `TestBesideTenantsARevokedClientTokenIsNotSentOnLoopback`.
