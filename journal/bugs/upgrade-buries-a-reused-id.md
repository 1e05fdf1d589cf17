# The upgrade let a restored tombstone bury a later admit

**Found by** a model tester, on real processes. Its script was lost, and `upgrade-buries-reused-id.py` was written from its account.

**How it showed.** On cadb773 an edge lost its disk, and restored a stale copy in which an id had ended. The other backup was away, and had the id admitted again. The cluster was upgraded in that doubt, and the backup came back.
The id read as `not_found`, and the tester saw the link booked to 121% after `fence end`. With the new build throughout, the id was restored.

**Cause.** [The migration](upgrade-forgets-releases.md) took every tombstone for an end in this incarnation, which is later than any copy. That holds in format 4, but format 3 also put an earlier incarnation's tombstones under the id's own key.
A merge of a format 3 copy made the same mistake, so a disk that was lost during the upgrade did it too.

**Fix** (`edge/olddoubt.go`). Format 3 wrote such a tombstone twice, under the key and its twin, with one time. A pair like that now ends the id only as far as what was restored, and no longer holds the id's own key. Copies are migrated in the same way before they are merged.

Pairs alone are not enough. A release in doubt of such an id writes the same time again, so the book shows no trace of it, and the late copy undid it. The replay therefore counts the records for each key, and a pair that is out of step ends the id for good.

**Test.** `TestARestoredTombstoneBuriesNoLaterAdmitAfterTheUpgrade` in `lab/sim/upgrade`, on folders that cadb773 wrote. All five stories fail without the fix, and fail on the released id without the count.

**What is left.** The first is from reading, and has no test. Each needs an upgrade in the first ten minutes of a doubt, with a backup unread.

- If the old release compacted its log after such a release, the log is the same as without it. The late copy's reservation then comes back as `unconfirmed`. That holds bandwidth which is fenced anyway, whereas the other guess can overbook.
- The old log does not say which copy a pair came from. After two losses on the old release it counts as of the second, which can still bury the id. From a copy that was not whole it counts as too early, and an older copy can bring the id back.

A model tester showed the burial after two losses on real processes, and `TestKnownIssueAnUpgradeAfterTwoLossesBuriesAReusedID` shows it on folders that cadb773 wrote. It has no fix.
Those folders have one id that ended before the first loss and was admitted again, and one that was released between the losses. The late copy has both as live.
The old log has the same for both: a pair of twins, with equal times and counts. Telling them apart by the tombstone's time was the last idea, but the old release gives all of them the end of its ten minutes.
