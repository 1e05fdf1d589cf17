# An older token went unasked

**Found by** a model tester, who read [the caveats of tenants](../tenants-caveats.md#a-second-reading).

**How it showed.** Release 0.7.0 listed a cluster's first tenant while an outsider had a `reserve` token. That token counted as the operator's own, and the upgrade asked nothing.

**Cause.** Only the change that lists the first tenant asked about such tokens.

**Fix.** `finish-upgrade` names them, and changes nothing until the operator has revoked them or confirmed that they are its own. Every cluster from 0.7.0 passes that step once.
Taking their rights away unasked was not built: they look just like those made with `--tenant default`, whose emergency calls would end.

**Cost.** A script needs `--yes` for such a cluster. Until that step the token keeps its rights, as under 0.7.0.

**Test.** `TestAnUpgradeIsNotFinishedUnaskedBesideTenantsAndOlderTokens`.

**A second reading,** by another model. `--yes` is the confirmation that other commands have, and sets no behaviour. The changelog has the step for scripts.
