# An Rx update that failed over undid a later raise

**Found by** a model tester. A removal hung at one gateway, a raise was granted at the other, and the removal was then sent there again. The peer's calls reached 180% of the link.

**Cause.** Whatever came on the last update's connection counted as later than it.

**Fix.** A request with the T flag is ordered by its End-to-End Identifier alone.

**Cost.** A peer that does not count its requests has one in 4,096 of such lowerings refused.

**Test.** `TestAnUpdateThatIsSentAgainAfterAFailoverUndoesNoLaterOne`.
