# A fleet that is put back forgets a `link-down` (open)

**Found by** a model tester of the operator's tools, with `put-back-forgets-link-down.py`.

**How it shows.** A link is declared down after a snapshot, and every node is put back and declared so. After the refounding, edges admit on the cut link. The manual said to repeat only the changes that were made without the cluster's folder, and this one was made with it.

**Cause.** A link's state is in its steward's ledger and its edges' logs, and all of those went back. The folder keeps the topology and the tokens, and no link's state.

**Why it stays.** No node can tell this history from one with no order. The folder could keep the orders that pass through it, but alarm systems give theirs without it, so a refounding would then declare a mended link down and move its traffic's books to the protection path.
The manual and the command's advice were wrong, and now say to repeat every `link-down` and `link-up`.

**Test.** `TestKnownIssueAFleetThatIsPutBackForgetsALinkDown`.
