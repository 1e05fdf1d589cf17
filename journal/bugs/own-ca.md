# Three faults in replacing an operator's own CA

**Found by** a model tester: `ca-not-yet-valid`, `drop-old-ca-misses-edge` and `old-ca-still-trusted` in the `guards` cases.

## A CA that starts tomorrow took every edge out of service

A certificate's start is moved up to its CA's, and the trial verification was made as of that start, so it always passed. Callers then refused every edge, and the old key had been overwritten.
An authority now signs nothing while any certificate of its chain has yet to begin. `init`, `cert new-ca` and `rescue finish` all make a trial certificate first, so they refuse before they change anything. The test is `TestACAThatHasNotBegunSignsNothing`.

## `drop-old-ca` cut off an edge with an old certificate

The command verified each edge with the chain that it presented, while peers demand that the trusted CA itself signed the certificate. The two differ if the new CA is above the old one.
The command now uses the peers' own function. The test is `TestACertificateFromBelowACAIsNotThatCAsOwn`.

## Callers still accept a dropped CA under the same root: no fix

OpenSSL accepts a chain only if it ends in a root, unless the caller turns on partial chains, so `ca.crt` must hold the root. A leaked `node.pem` carries the old intermediate, which that root signed.
To such a caller the old chain and the new differ in nothing that it checks, and Headroom has no part in that handshake. Only the root's owner can end it, by revoking the intermediate or using another root. Edges and Headroom's own clients are not affected.

What was wrong on our side is that `drop-old-ca` said that the files "trust only the new CA". It now detects the case and says what remains. The shared case passes on that wording alone, so the limit is listed under the README's known issues.
`TestARootVouchesForADroppedCAUnderIt` covers the detection.
