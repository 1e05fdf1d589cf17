# What a revision cannot tell after a lost disk

**Found by** a model, in the simulator, during the work on [a Modify in doubt](modify-in-doubt-ends-sessions.md). All three need a disk that is lost with records which no backup had.

## A lost successor was told that it had ended (fixed)

An id was released and reserved again, both unheard, so the former holder was restored. That holder renewed, which made its entry ordinary, and the successor's renewal then got `not_found`.
`another` took a later revision for a lost holder only while the entry was restored. It now does so for the whole doubt, and gives `data_loss`.
`TestALostSuccessorIsNotToldThatItHasEndedWhenAFormerHolderRenews` fails without that.

## That successor cannot be regained (no fix)

Its Reserve gets `already_exists`. When the former holder renews, the edge's log and that request are just what they would be had there been no release, and in that history the renewal must be granted.
The id is then promised to both, and either answer to the successor breaks one promise. Its bandwidth stays fenced.
`TestKnownIssueARestoredFormerHolderThatRenewsKeepsTheIDFromItsSuccessor` shows it.

## Another caller's Modify hides a lost one (open)

A session puts its terms back if a renewal shows a lower revision than its own. If another caller modifies the restored reservation first, the revision is higher, and the terms that the lost Modify set stay undone.
To the session that is the same as another caller having chosen those terms, which it must not overrule: [guessing from the terms](session-guesses-from-terms.md) was a bug of its own.

**Tried, and undone:** a Modify of a restored reservation counted on by one and ignored the clock, so that it stayed below any lost revision. The renewal then showed a lower revision, and the lost rate could be put back.
But a put-back names all of the session's terms, so it erased the group that the other caller had been confirmed: one lost change for another. And a second Modify, which finds the entry no longer restored, hid the loss again.

**The client alone cannot mend it.** The owner raises 8 Mbps to 9. In one history that is lost, and another caller sets the group. In the other nothing is lost, and that caller sets the group and 8 Mbps.
The renewal gets the same answer in both, and must put 9 back only in the first. A mere flag for "a change was lost" is not enough either, since the caller may set both after a loss too.

So the edge would have to log, for each restored reservation, the revision that it was restored at and which terms have been set since, carry that through merges, and show it.
That is possible, but changes the log and the API, and was not built. Refusing to modify a restored reservation until its holder renews would only narrow the window, to between the renewal and the put-back.
`TestKnownIssueAnotherCallersModifyHidesALostOne` shows it.
