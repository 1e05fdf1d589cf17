# Adding a class while an edge was off ended its sessions

A model tester found it on real processes.

**How it showed.** An edge's own link was 30% full, and tv held 17% of its limit. The edge lost power, and meanwhile `apply` added a class at the top of the list, which changed no limit. All 10 tv sessions lapsed.

**Cause.** Any edit of the list gave every limit a new id. A new limit starts with a copy of each edge's whole quota on the link, since that may be of any class. A running edge returns the excess at once, but this one's was fenced, and filled the limit.

**Fix.** A limit keeps its id if it binds the same of the old classes as before. Where new classes make several such limits, the narrowest keeps it.
An id never comes to bind a class that was free of it, so an edge with an older plan never charges it too little. Removing, renaming or demoting such a class therefore still makes a new limit.

A limit that is really new must count all quota that no edge can account for. `apply` now asks first if its link has frozen quota, or an edge that does not answer.

**Tests.** `TestALimitKeepsItsIDWhileItBindsTheSameReservations`, `TestSessionsRenewAfterAClassIsAddedWhileTheirEdgeIsOff` and `TestApplyAsksBeforeANewLimitCountsQuotaOfUnknownClass` fail without the fix.
`TestALimitThatIsKeptBindsTheSameClassesAtItsNewPlace` checks that the limit still holds.

**Cost.** Without `--yes`, an `apply` that starts a limit asks every edge for its use. It also stops for a silent edge that holds nothing, and for frozen quota that would fit. No format changes.

**What is left.** An operator who confirms such a change can still lose the sessions.

A model tester of this fix found that a steward with no leader hid its frozen quota from the question (`leaderless-steward-hides-frozen-limit.py`). `apply` now asks then too. `TestApplyAsksBeforeANewLimitOnALinkWhoseBooksItCannotRead` failed before.
