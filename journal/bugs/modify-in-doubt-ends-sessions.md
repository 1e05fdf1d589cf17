# In doubt, a Modify made a stale expiry certain

**Found by** a model tester, on real processes. Its script was lost, and `modify-in-doubt-ends-session.py` was written from its account.

**How it showed.** An edge lost its disk after an Extend that no backup had, and a caller then modified the restored reservation. When the restored expiry passed, the holder's renewal and its regain
both got `not_found`, with ten minutes left of what had been acknowledged. Without the Modify they gave `data_loss` and an admit.

**Cause.** One bit, `Restored`, stood for two things: that a fence covers the bandwidth, and that the expiry is only the last that a copy knew of. A Modify charges the bandwidth afresh, and so clears the bit, but keeps the expiry.

**Fix** (`edge/carried.go`). A change that keeps a restored expiry leaves an ending under the id and that expiry, with the restored stamp. Such an entry lapses as an overdue one, so it can be regained.
An Extend moves the expiry, and the mark is then no longer found. Nor does it count once a late copy has shown a release. Endings are already logged, merged and forgotten with the doubt, so the format is the same.

A model tester of the clients showed the same with an Extend that moves nothing (`short-extend-makes-stale-expiry-certain.py`). The fix covers it, as `TestAnExtendThatMovesNothingLeavesARestoredExpiryUncertain` shows.

**In the Go client.** If the owner's own Modify stated an earlier expiry than the session knew, the session renewed at once, but kept its old deadline. If that renewal failed, `Done` stayed open past the stated expiry.
The deadline now comes forward, unless a renewal has overtaken the answer.

**Tests.** `TestAModifyInDoubtLeavesARestoredExpiryUncertain` in `core/edge` and `TestDoneClosesByTheExpiryThatTheOwnersModifyStates` in `client` fail without the fix.
`TestALateCopysReleaseEndsAModifiedReservationAtItsRestoredExpiry` and `TestAModifyThatRenewalsOvertakeEndsNoSession` fail without the two exceptions.

**Cost.** One more ending for each restored reservation that is modified. If it then runs out unextended, it reads as `data_loss` for the rest of the doubt.

**What is left.** Another caller's Extend that moves the expiry by less than a lost one did makes it certain (`TestKnownIssueAnotherCallersShorterExtendHidesALostOne`).

It has no fix if no backup had the lost Extend. In one history the holder extends by an hour, the disk is lost, and another caller extends by 30 s. In the other there is no first Extend, and the holder sends the second.
An Extend does not move the revision, so every surviving node and every later request is the same in both. A regain after 40 s must be admitted in the first, and would undo an expiry in the second.

Carrying the mark on through every renewal was built and undone. The first history then passed, and `TestAReservationThatIsModifiedInDoubtCanStillEndForCertain` failed, since an expired reservation was regained. It also takes an ending for each renewal.

A late copy could tell the two apart. The shorter Extend stands then too, by the rule that the incarnation which last set an expiry decides it.
