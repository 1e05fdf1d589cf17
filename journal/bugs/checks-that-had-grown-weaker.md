# Checks that had grown weaker

**Found by** models, by reading changes to tests. Each check let something through that it is there to catch.

| Check | What passed | What it demands now | Shown by |
| --- | --- | --- | --- |
| The simulator's checker, for a carried expiry that moves | Another holder's Extend, or one that had been released, excused it. | The same holder's, unless the restored log is said to reach its release. | `TestACarriedExpiryTakesOnlyItsOwnHoldersStandingExtension` |
| The same, on a link that is down | A raise in the same answer. | Only the expiry is excused. | `TestALateExtensionExcusesNoRaiseOnALinkThatIsDown` |
| The same, for an unconfirmed answer | Any rate that the reservation had had, with no charge behind it. | The rate counts against the link, unless the extension was given at one as high. That holds after a second lost disk too. | `TestARateThatComesBackWithALateExtensionIsCounted` |
| `TestAnExtensionOutlastsAnExpiryThatIsCarriedAndRestoredAgain` | Any rate. | The rate of the Modify. | A mutant whose `keepLowerRate` does nothing. |
| `TestStalledCallsAreEndedButStreamsAreNot` | The reset of a half-closed stream whose handler still runs. | It is spared. | A mutant that resets it. |
| `TestEndsThatFillADiskInDoubtLimitOnlyNewIDsAndGoWithTheDoubt` | A temporary refusal, however early. | None before three quarters of what fits in the first and the last fill, or a third in the others. | A mutant that refuses during a compaction while under 1,000 are live. |

**A wrong check beside them.** Chaos seed 771301532 failed as `copy-erased`, although the edge's own log held a caller's Release of the very change that the copy dropped.
`hasReleased` compared stamps alone, and an event's record has none. So it never matched an event with its restatement, and it matched any two events of an id.
Where a stamp is missing, it now demands the same revision and expiry: `TestAChangeWithNoStampIsKnownByItsRevisionAndExpiry`.

**What is left.** With a disk partly full of ends, an edge refuses new ids until a compaction is over at as little as 40% of what then fits.
