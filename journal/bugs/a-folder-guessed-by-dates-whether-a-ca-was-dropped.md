# A folder guessed by dates whether a CA was dropped

**Found by** a model tester.

**How it showed.** After a forced drop, the current folder refused to sign. In another case a stale one signed with a dropped CA, though every node answered.

**Cause.** An unknown issuer counted as dropped if its certificate was older than a known CA. Certificates are backdated, and an operator's CA may be of any age.

**Fix.** The folder keeps the certificates of the CAs that it drops. The guess remains only if it lacks one, as after a drop by 0.7.0.

**Cost.** One more public file in the cluster's folder, `ca.dropped.crt`.

**Tests.** `TestAFolderSignsAfterAForcedDropForAnOldCA`, `TestAFolderFromBeforeAYoungCAWasReplacedSignsNothing`.
