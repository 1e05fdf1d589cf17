# A session ended because it asked again for a removed path or class

**Found by** a model tester of the clients (`regain-names-what-is-removed.py`). The script was lost, and the cases were rebuilt from its name on real processes.

**How it showed.** An edge lost a session, or its move to another path, with a disk. An `apply` removed that path, or the session's class. Each regain or put-back got `invalid_argument` until the session ended, on links that were almost empty.

**Cause.** A reservation outlives its path and its class, but a request for it again was judged as a new one.

**Fix** (`edge/admit/otherplan.go`). A session sends `path_links` beside its path, and those stand in if the path is gone.
That waits until the edge has heard of no later plan. A regain on [last terms](a-regain-undid-a-modify.md) takes their links in the same way.

The client alone could have tried the links after an error. But a path's links come with no key, so after a swap of names it would have [booked the other fibre](regained-on-the-other-fibre.md). The edge knows which names a link has given up, and takes none of those.

**Tests.** `TestARemovedPathIsRegainedAndPutBackByItsLinks` and `TestASessionRegainsARemovedPathByItsLinks` fail without it. `TestARemovedPathIsNotRegainedOnTheFibreThatTookItsName` guards the swap.

**Cost.** One field in `Reserve` and `Modify`. Such a reservation then reads as made with `links`, and does not follow its path if that comes back.

**What is left.** The session still ends if its path is gone and one of its links has a name that another link has had, or has been renamed since the last renewal (`TestKnownIssueARemovedPathIsNotRegainedOnALinkThatHasBeenRenamed`).
A new path that the edge has yet to hear of passes for a removed one, since a plan keeps no former paths. The reservation is regained by its links, and then follows no cut or reroute.
`TestKnownIssueARegainTakesANewPathThatItsEdgeHasYetToHearOfForARemovedOne` shows it by sending the regain that such a session would.

**The fix for a class was undone**, so a lost session whose class is removed still gets `invalid_argument` until it ends (`TestKnownIssueARemovedClassIsNotRegained`).
It took such a regain in the last class. But a plan keeps no former classes, so an edge that had yet to hear of a new class took it for a removed one, and left an emergency call in the last class for good.
Chaos seed 882400073 and [the last sweep](../the-last-sweep.md) showed that as `altered`. A refusal is better than that wrong answer: `TestARegainKeepsAClassThatItsEdgeHasYetToHearOf` fails with the fix in place.

Keeping the given name, so that the class takes hold when its plan arrives, was tried too. The answer still showed another class than was asked for, and the three seeds that were rerun still failed.
A real fix needs a list of former classes in the plan, which changes its format.

A model tester of the undoing showed that a lost Extend and a renamed last class are enough, even if the caller named no class, since a session repeats the class that it was shown.
