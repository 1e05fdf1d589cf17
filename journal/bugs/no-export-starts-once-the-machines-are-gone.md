# No export started once the steward machines were gone

**Found by** a model tester, on real processes of 9f70c727.

**How it showed.** After the manual's steps to go back to no machines, a gateway or export with one `--api` did not start on a healthy cluster. 0.7.0 did.

**Cause.** The edges' certificates still said that they do not speak for the cluster, and the guard on the [first directory](../first-directory.md) went only by those.

**Fix.** A directory also carries weight if three of its backers each list themselves as a speaker. An honest edge does that only once the machines have gone, so one or two stolen keys gain nothing. The manual's steps now end with new certificates.

**Cost.** Three stolen edge keys, one of them the only seed that answers, can mislead a start. They give the same answers as the honest cluster.

**Left.** A cluster of one or two edges needs the new certificates, or two seeds. It looks just like one or two thieves, as in `TestAStolenSeedIsNotBackedByAKeyThatItNamesItself`.

**Test.** `TestEdgesWhoseStewardMachinesHaveGoneGiveAFleetItsFirstDirectory`.

**A second reader** found no way, by reading, for fewer than three keys to use the new rule, since witnesses count by the name in their certificates. It does give up a guard against three, which 0.7.0 never had.
