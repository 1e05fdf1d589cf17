# Expired certificates barred a new CA

**Found by** a model tester.

**How it showed.** With `ca.key` lost and the nodes' certificates expired, no command could give them new ones.

**Cause.** `cert new-ca` did without the nodes only if the CA itself had expired.

**Fix.** It also does if every node that answers shows an expired certificate.

**Cost.** A handshake with up to twelve nodes first.

**Tests.** `TestTheCAIsReplacedAfterTheNodesCertificatesHaveExpired`.
