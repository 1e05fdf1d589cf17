# A forgotten link that returned under another number had no fence

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

Books that have gone back can charge for a link that the plan has forgotten. They knew it only by its number, so a refounding did not fence it under another number or steward.

**Fix.** Ledgers keep each link's name. The refounding's plan carries each such charge by name, as an *arrear*, until it expires. The founders' inheritance would have missed a steward that is not refounded, and a link that is added afterwards. A steward fences an arrear once, so a fence that an operator has ended stays ended.
If the link's slack and the arrear do not fit together, the link drains. The simulator's checker calls that `unbalanced`, and was left so. Its stories therefore use few enough edges to fit, and a test of the ledger has the other case.
A link that was renamed after the snapshot is still not fenced, since no record joins its names.

**Cost.** Each ledger stores its links' names, from feature version 7. The memory was not measured.

**Test.** `TestALinkThatIsAddedAgainElsewhereIsFencedByItsName`.
