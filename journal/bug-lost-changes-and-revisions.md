# What a revision cannot tell after a lost disk

**Found by** a model, in the simulator, during the work on [a Modify in doubt](bug-modify-in-doubt-ends-sessions.md). All three need a disk that is lost with records which no backup had.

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
To the session that is the same as another caller having chosen those terms, which it must not overrule: [guessing from the terms](bug-session-guesses-from-terms.md) was a bug of its own.
A fix needs the edge to keep and show the revision that the change started from, and which terms it set. That changes the API, and was not tried.
`TestKnownIssueAnotherCallersModifyHidesALostOne` shows it.
