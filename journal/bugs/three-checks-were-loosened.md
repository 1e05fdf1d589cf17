# Three checks had become looser than in the fifth release

**Found by** a review of the tests that had been replaced since that release. Each had been changed together with a fix that it would have failed.

## An earlier incarnation's events

A cursor from before a doubt gives the events that the disk still has, and then `out_of_range`. The release's checker took that short page for a reader who has caught up, and compared it with the *new* incarnation's
admits. The change skipped the comparison, so any page passed, and nothing asked for the `out_of_range`.

The page is now compared with the incarnation that wrote it. Whatever that had acknowledged before the date of the page's last event must be there; later events may be lost with the disk.
An empty page of such a stream fails, and so does any event or page after a short one. `TestHistoriesAreJudgedByName` has a history for each.

## A Modify that names its path

The release demands that such a Modify is answered on links that the plan gives the path. `leavesRoute` let a stranded answer lie anywhere, at any rate, if some open call had named the path.
It is gone, and `paths.go` and `answers.go` are the release's again.

The edge did break the old rule. After `apply` had rerouted a path, a Modify that named the path was confirmed on links that the path had left. Now the own path means "stay" only on the path's planned or protection links
(`route.meantBy`), which is all that a cut needs: `stranded-cannot-restate-terms` still holds. `TestAModifyThatNamesItsPathIsNotLeftOnFormerLinks` shows it.

**Cost.** As in the release, a reservation that a reroute has stranded is lowered by a Modify that leaves the path out. One that names the path asks for the path's new links, and is rejected if they lack room.

## A sole sharer's slack

`TestASoleSharerHoldsMostOfItsLink` asked for three fifths of what is free. At a fill of 20% that is a quota of 68%, and no policy can have that and keep the promise that sessions renew under 45%.
The edge can be cut off from its steward with that quota, fill to 40%, and lose its disk. The fence then leaves 32%. So the old bound at that fill asked for [the bug](no-room-to-renew.md), and stays only at the other three.

The replacement had a floor of 21% and no ceiling, so it passed the release's policy too. It now has the ceiling that the promise needs, a quota of 55%, and a floor of three quarters of the slack which that leaves. The edge holds 28.3 of those 35.

## The old rule for a Modify forbade a promise

**Found by** a model tester of the clients, with `own-terms-refused-after-reroute.py`.

**How it showed.** `apply` moved a path to a full link. A stranded reservation's `Modify` that named the path got `LINK_FULL`, even for its present terms or lower ones, which the manual promises cannot be refused for lack of room.

**Cause.** The edge had been bent to the release's rule above. That rule is older than the promise, and both cannot stand. The wrong guess was that an old check outranks the documents.

**The fix.** The own path means "stay" on any stranded route if the rate is not raised (`route.meantBy`). A higher rate asks for the path's new links, as before. This replaces the cost that is named above.

**The check** (`check/stay.go`) has that one exception. The answer reads stranded, this Modify names the path that the reservation may have had, the route is one on which it may have lain under that path, and the rate is no higher than it may have been.
Unlike `leavesRoute`, it never takes the request's own choices for what the reservation had.

**Tests.** `TestAModifyThatNamesItsPathKeepsItsTermsOnFormerLinksButGainsNothingThere` replaces the test that demanded the refusal. `TestHistoriesAreJudgedByName` has two histories that pass, and one that fails for each condition.
