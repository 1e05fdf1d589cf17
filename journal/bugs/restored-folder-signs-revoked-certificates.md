# A restored folder signs certificates that are already revoked

**Found by** a model tester, on real processes (`restored-folder-signs-revoked-certificates.py`).

**How it showed.** The cluster's folder was restored from before a `cert revoke`. `cert renew` exited with 0, and the edge ran on with its old certificate. After its next crash it did not start, and advised the same `cert renew`.

**Cause.** A certificate states how often its node's keys have been revoked, and the folder takes that count from its own plan.

**Not fixed.** `cert renew` asks no node, since it must work when every certificate has expired. To a command that asks nobody, an old folder and a current one look the same.
It could ask when it can, which was not tried. The node's error now names the way out: an `apply`, even of no change, brings the folder up to date. The script holds with that step.

**Test.** `TestKnownIssueAFolderFromBeforeARevocationSignsRevokedCertificates`.

## From before a change of CA

A model tester found the same with a folder from before `cert drop-old-ca`, which signs with the dropped CA. It is not fixed, for the same reason. Such a folder trusts no edge, so `apply` cannot mend it.
The node's error now names `rescue`, which brought the node back on real processes. That needs a current `ca.crt`, and fails with a node's if the restored one has been copied over it.

**Test.** `TestKnownIssueAFolderFromBeforeAChangeOfCASignsWithTheDroppedOne`.
