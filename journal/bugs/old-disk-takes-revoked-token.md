# An edge on an old disk took a revoked token

**Found by** reading [an earlier fix](judged-by-an-old-plan.md), which left it open.

**How it showed.** An edge that started on a disk from before `token revoke` took that token until the newer plan reached it. It could read and release reservations, and an admin's could attest that very disk.

**Cause.** The guard asked whether the plan was current only before it refused a token, and not before it took one.

**The fix** (`server/plannews.go`). Until a backup has vouched for the disk and no peer names a later plan, a token of the plan gives `unavailable`.
An operator's call over HTTP waits for that word for the first 2 s of a start, since few commands would repeat it. A rescue token is in the node's own folder, and always counts.

**Tests.** `TestAnOldDiskTakesNoTokenBeforeItHasCaughtUp` and `TestAnOperatorsCallWaitsForThePeersWordOnItsToken`.

**Cost.** Off loopback, an edge that is rebooted while cut off gives `unavailable` for Get and List, where it showed reservations as `unconfirmed`. Status over gRPC is refused for up to 2 s of a start.

## What has no fix

Take a node that starts and hears from no peer. In one history its disk is current, its backups are dead, and the operator must `attest`. In the other its disk is old, and the same token has been revoked since.
The node has the same bytes and hears the same silence in both. So after those 2 s it takes its plan's tokens for status and operators' calls, and never for callers'. That is no more than any edge does which is cut off while it runs.

Allowing only `status` and `attest` there gains nothing, since a node that is attested believes its plan. Demanding a rescue token would close it, but a blackout would then need a file copied to every machine before `attest all`.
`TestKnownIssueANodeThatReachesNobodyTakesItsDisksOperatorTokens` shows what is left.

## The guard hid a full disk, a wrong clock and a missing backup

**Found by** a model tester of the clients, with `full-disk-locks-out-status.py` and `token-guard-hides-the-reason.py`.

**How it showed.** A running edge that had had no call with a token could not save an `apply`, and then refused its status and metrics, which are what names the disk. And off loopback, every slow start read as a doubt about the token.

**Causes.** The guard learnt that the plan had been current only if a call came while it was. Its refusal had a fixed text.

**The fix.** The edge itself remembers that its plan was current after a peer had spoken (`planConfirmed`). Without that last condition, an edge that goes on at once after a mere crash would never heed a peer's later plan.
Polling from the server would have built the edge's whole view for as long as a doubt lasts. The refusal now gives what `/healthz` says, which is open to all, so a revoked token learns nothing by it. It takes one view where it took two.

**Tests.** `TestAnEdgeThatCannotSaveALaterPlanIsStillSureOfItsOwn` and `TestAnEdgeThatIsUnsureOfATokenSaysWhatHoldsItBack`.

**Cost.** An edge that *starts* behind, on a full disk, still refuses tokens, and names the disk. A Reserve at a start gets `unavailable` off loopback, where on loopback it gets `CATCHING_UP`.

In the first 2 s after a blackout, `headroom status` also failed, and advised that the edges might have moved. A call over gRPC cannot be held back at its headers, so that refusal is now `api.ErrJustStarted`,
and a command that looks for an edge repeats it for up to 2 s. `TestACommandWaitsForEdgesThatHaveJustStarted` shows it.
