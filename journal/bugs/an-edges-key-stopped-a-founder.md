# An edge's key stopped a founder

**Found by** a model tester, in [a second reading](../what-a-stolen-key-keeps.md#a-second-reading).

**How it showed.** A steward's founders lost power on untrusted disks before they had its first entry. One edge then said that it had witnessed an entry of term 99, and the steward never got a leader.

**Cause.** A member checks such a word with the secret in its books, and took it unchecked while it had none. It cannot just ignore it: founders that were put back look the same, and would grant twice.

**Fix.** A founder checks with the secret that its first leader will set. Founders of an added or refounded steward had that already. `init` now writes one to `secret.json` in each steward machine's folder, and each first steward's is derived from it, so that no tag passes at another.

**Cost.** One more file in those folders. A machine that lacks it starts as before, and draws a secret if it leads first. Founders that are then put back ignore that secret's witnesses, but their books still become void at such an edge's first message.

**What is left.** Stewards that were founded below feature version 7 were given no secret. Their books have drawn one since, so only a return to a snapshot from their founding leaves them without.

**Tests.** `TestAnEdgesKeyStopsNoFounderThatHasYetToGetTheBooks`, `TestFoundersThatArePutBackToBeforeTheirBooksHeedAnHonestWitness`, `TestOnlyANewClustersStewardMachinesShareASecret`.

**A second reading,** by another model. On real processes, a machine with no `secret.json` led first, and all three then started again from `init`'s folders. The empty books got no leader, and granted nothing.
