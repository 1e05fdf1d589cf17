# A CA that was certified anew passed for the old one

**Found by** a model tester.

**How it showed.** `cert drop-old-ca` passed an edge that then failed at its next start. With the folder's `ca.key`, `cert new-ca` also ignored `--ca-cert`.

**Cause.** The first checked only the signature, which the same key makes. In the second, a certificate in the key's file outranked the flag.

**Fix.** The first makes the check that a node makes at its start. The key's file has a say only if the flag names its certificate too.

**Cost.** None.

**Tests.** `TestACAThatIsCertifiedAnewCountsAsAnother`.
