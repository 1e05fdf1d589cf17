# One reset clock deadlocks a blackout

**Found by** a model tester, on real processes of f3e7481d.

- **Takes:** a blackout with `trust_disk: false`, and one of three members that boots with its wall clock outside the certificates' dates: over 30 days before their issue, as after a flat battery.
- **Seen:** every node runs, yet the steward has no leader after 50 s, and edges with right clocks give `unavailable`. They serve as soon as that one clock is put right. `status` calls the member dark and says "Power up m0", or `attest` or `refound`. It names no clock.
- **Runs:** 3 of 3, and once more at 54 years slow. It also showed with the steward on edges and a clock 463 days fast. The control holds. So do an hour's error, and trusted disks.
- **Cause:** `Identity.now` (internal/host/pki/clock.go) judges certificates by the wall clock until peers have confirmed the time, which takes a handshake. The others wait for its answer to their recovery probe.
- **The same mistake (inferred):** such a node is lost as a voter and as a backup, so a break waits for it.

**Fix.** A clock that reads before the node's own certificate is surely wrong, so peers are judged by the day of its issue. Until the time is confirmed, that lets in a certificate which has ended since, as any slow clock does. A clock **past** the certificates' end stays open: they may really have ended, and to accept them then would let an expired key in.

**Test.** `TestANodeWhoseClockWasResetJudgesPeersByTheDateOfItsOwnCertificate`, and the case `one-reset-clock-deadlocks-a-blackout`.
