# `attest all` gave up the only copy

**Found by** a model tester, on real processes.

**How it showed.** An edge had a new disk, and waited for the one backup that had its last admit. `attest all --yes`, which the manual gives for moved members and calls refused here, gave that backup up. The admit was lost for good.

**Cause.** The command refused only while members were waiting too. So its meaning depended on the moment, and a repeat of it, once the members had gone on, meant something else.

**Fix.** A region or `all` gives up no backup without `--disk-intact`. The operator names each edge, as `status` has always advised.

**Cost.** A script that gave up many edges' backups with one command must name them.

**Test.** `TestAttestGivesUpBackupsOnlyForAnEdgeThatIsNamed`. It replaces a test that demanded the old behaviour while no member waited.
