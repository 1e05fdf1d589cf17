# A session ended because it asked again for a removed path or class

**Found by** a model tester of the clients (`regain-names-what-is-removed.py`). The script was lost, and the cases were rebuilt from its name on real processes.

**How it showed.** An edge lost a session, or its move to another path, with a disk. An `apply` removed that path, or the session's class. Each regain or put-back got `invalid_argument` until the session ended, on links that were almost empty.

**Cause.** A reservation outlives its path and its class, but a request for it again was judged as a new one.

**Fix** (`edge/removed.go`). A regain of a removed class is taken in the last class, where the reservation would have counted. A session sends `path_links` beside its path, and those stand in if the path is gone.
Both wait until the edge knows that its plan is current. A regain on [last terms](bug-a-regain-undid-a-modify.md) takes their links in the same way.

The client alone could have tried the links after an error. But a path's links come with no key, so after a swap of names it would have [booked the other fibre](bug-regained-on-the-other-fibre.md). The edge knows which names a link has given up, and takes none of those.

**Tests.** `TestARegainOutlivesTheRemovalOfItsClass`, `TestARemovedPathIsRegainedAndPutBackByItsLinks` and `TestASessionRegainsARemovedPathByItsLinks` fail without it. `TestARemovedPathIsNotRegainedOnTheFibreThatTookItsName` guards the swap.

**Cost.** One field in `Reserve` and `Modify`. Such a reservation then reads as made with `links`, and does not follow its path or take its class if that comes back.

**What is left.** The session still ends if its path is gone and one of its links has a name that another link has had, or has been renamed since the last renewal (`TestKnownIssueARemovedPathIsNotRegainedOnALinkThatHasBeenRenamed`).

The fix has a bug of its own, which chaos seed 882400073 shows as `altered`. A plan keeps no former classes, so an edge that has yet to hear of a new class takes it for a removed one. A Reserve that names a revision and that class is then admitted in the last class, and stays there.
The answer states that class, and it is the one with the tightest limit, so nothing is overbooked (`TestKnownIssueARegainLosesAClassThatItsEdgeHasYetToHearOf`).
