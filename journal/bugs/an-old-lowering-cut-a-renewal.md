# An earlier incarnation's lowering cut a confirmed renewal

**Found by** a model tester, on real processes (`old-lowering-overrides-renewal.py`). [An earlier fix](a-late-copy-undid-a-modify.md) caused it.

**How it showed.** A reservation was lowered from 40 to 2 Mbps, which only one backup heard. After a lost disk it was renewed at 40 Mbps from the other's copy. After a second loss the lowered entry was restored and lapsed,
and the renewal was read late. The reservation stood at 2 Mbps, and after `fence end --keep-restored` the link took 125%.

**Cause.** `keepLowerRate` took a later revision for a later change. An Extend in doubt confirms the restored terms and keeps their revision, so any lost lowering has a later one.

**Fix** (`loweredSince` in `edge/lowered.go`). The lapsed rate is taken only if its expiry was carried, and the incarnation that last changed the live entry is not dated after the lowering's revision. Events have no stamp, but revisions keep up with the clock.

**Test.** All four stories of `TestAnEarlierIncarnationsLoweringCutsNoConfirmedRenewal` fail without it.

**Cost.** None.

**What is left.** A lowering in doubt still wins if its process ran on beside the later incarnation, and made it after that one began (`TestKnownIssueALoweringByAReplacedMachineCutsItsSuccessorsRenewal`).
An old lowering that a still later incarnation confirmed with an Extend that moved nothing loses, so the higher rate stands (`TestKnownIssueAnOldLoweringThatWasConfirmedLastLosesToARenewal`).
