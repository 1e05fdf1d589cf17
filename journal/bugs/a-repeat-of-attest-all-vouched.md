# A repeat of `attest all` vouched for members

**Found by** a model, in a unit test.

**How it showed.** While an edge waited for backups and a member for its peers, `attest all --yes` gave the backups up. Run again, it vouched for the member's disk.

**Cause.** The command chose one of two meanings by what was waiting, and so left the other for its repeat.

**Fix.** A target of several nodes is refused while both kinds wait, unless `--disk-intact` says both. Never vouching for `all` would have broken the documented end of a move.

**Cost.** In that state each edge and steward must be named.

**Test.** `TestAttestRefusesATargetThatMayMeanBackupsOrDisks`.
