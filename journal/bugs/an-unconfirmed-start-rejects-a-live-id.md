# A start that nobody has confirmed rejects a live id

**Found by** the independent check, which a model wrote, as `limit:rejects-live`.

**How it showed.** A trusted disk was put back to before an admit, and booted cut off. The repeat of that Reserve was rejected with `CATCHING_UP`, although the backups and the steward held it as live.

**Cause.** Until a run is confirmed, its log may be an old one. Other calls about an unknown id gave `unavailable` for that reason, but a Reserve was decided as a new one.

**Tried and undone.** A Reserve that would be rejected gave `unavailable` until the run was confirmed, which takes all of its stewards, or one steward and both backups.
That cured this story on real processes. A model tester then found two regressions in plain use, with `full-link-reads-as-unavailable.py` and `steward-away-hides-rejections.py`:

- Across a clean restart with no fault, the Go client reported 9 of 50 `LINK_FULL` rejections as `Unavailable`. It cannot tell that the earlier attempt took nothing.
- With a steward and a backup away, refusals on healthy links became `unavailable`, with no link or `retryAfter`, and were not counted.

Every edge restarts, and few trusted disks are put back while cut off, so the old bug is the lesser. The API says that `CATCHING_UP` tells nothing of earlier attempts.

**Test.** `TestKnownIssueATrustedDiskThatIsPutBackWhileCutOffRejectsALiveID` is expected to fail.
