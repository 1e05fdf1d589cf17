# A start that nobody had confirmed rejected a live id

**Found by** the independent check, which a model wrote, as `limit:rejects-live`.

**How it showed.** A trusted disk was put back to before an admit, and booted cut off. The repeat of that Reserve was rejected with `CATCHING_UP`, although the backups and the steward held it as live.

**Cause.** Until a run is confirmed, its log may be an old one. Other calls about an unknown id gave `unavailable` for that reason, but a Reserve was decided as a new one.

**Fix.** A Reserve that would be rejected gives `unavailable` until the run is confirmed, which takes all of its stewards, or one steward and both backups. That goes for a closed log and for `init`'s folder too, since either can be put back.
Nothing changes in what is admitted.

**Cost.** In that time a caller is told what the edge waits for, and gets no link or `retryAfter`. Those answers are not counted as rejections.

**Tests.** `TestADiskThatIsPutBackWhileCutOffDoesNotRejectALiveID` fails without the fix. The same story on real processes gave the rejection before, and `unavailable` after.
`TestANewRunThatCrashesDoesNotResumeWithTheLastRunsQuota` and the test of a node that its peers turn away, in `verify/e2e/deploy_test.go`, demanded `CATCHING_UP` and now demand `unavailable`.

**What is left.** An edge in doubt still rejects with `CATCHING_UP` an id that it has lost, or has yet to read from a late backup, and so does a confirmed one while a steward is away. The API says that this reason tells nothing of earlier attempts.
