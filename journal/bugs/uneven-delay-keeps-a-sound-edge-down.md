# Uneven delay keeps a sound edge down

**Found by** a model tester, on real processes of f3e7481d.

- **Takes:** a reboot, a wall clock 45 ms slow, and a round trip of 160 ms that is 155 out and 5 back. This is a corner of what is allowed.
- **Seen:** `unavailable` after 30 s, "waiting for a peer to confirm its clock". The control, 80 ms each way, serves at once.
- **Runs:** 3 of 3. The control ran once.
- **Cause:** `sample.confirms` (clock/agree.go) wants the offset within 187 ms less half the trip. The offset itself errs by up to half the trip, so only 87 ms is safe with uneven delays.

**Fix.** The node [borrows the time](../wrong-clocks.md#borrowing-the-time) of two sure peers, which has the costs.

**Test.** `TestUnevenDelayDoesNotKeepASoundClockUntrusted`, and the case `uneven-delay-keeps-a-sound-edge-down`.
