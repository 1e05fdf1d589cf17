# A second lost disk kept a live session from being regained

**Found by** a model tester of the core, as a lead with no script.

**How it showed.** A session's last renewal was lost with a disk, and its restored expiry passed. After a second lost disk within the minute, its regain got `data_loss` for the rest of that minute.

**Cause.** Such an id has its tombstone under `overdueKey`, which keeps out a delayed Reserve and lets a regain through. The merge filed every tombstone of a copy under `lapsedKey`, which keeps out both.

**Fix.** `keepDead` in `edge/histories.go` leaves an overdue tombstone under its own key. The two other places that hand tombstones to a new doubt already did. It costs nothing.

**Test.** `TestASessionWhoseRestoredExpiryHasPassedIsRegainedAfterASecondLostDisk` fails without it.
