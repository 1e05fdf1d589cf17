# One expired certificate hid a new CA from the cluster

**Found by** a model tester.

**How it showed.** One edge of three had an expired certificate. `cert new-ca --edge` with that edge said that all had, and the folder then signed with a CA that no node trusted. No release has this.

**Cause.** The command went by those that answered, however few.

**Fix.** It asks up to twelve nodes whatever `--edge` says. Most of them must show an expired certificate, and none a valid one.

**Cost.** If the certificates have expired and `ca.key` is lost, most nodes must be running.

**Tests.** `TestOneExpiredCertificateDoesNotHideANewCAFromTheCluster`.
