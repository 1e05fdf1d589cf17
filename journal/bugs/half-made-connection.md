# A cut in mid-handshake blocked a link for 30 s

**Found by** a model tester, on 24 real processes.

**How it showed.** An edge dialled its backups while they were paused, and was cut off for 12 s as they went on. It made 100 admits 5 s after the heal and lost its disk 5 s later, and all 100 were lost. After a clean restart it renewed nothing for 17 s after the heal.

**Cause.** `TCP_USER_TIMEOUT` counts only while something is unacknowledged, and an end that waits in a handshake has nothing outstanding. The accepting end gave up unheard. The dialler held the link's only pump until `handshakeTimeout`. In the same way, a caller that had gone held one of the accepting end's 256 places for up to 30 s.

**Fix** (`peer/connect.go`). During a handshake both ends send a TCP keep-alive after each silent second. A slow or paused process's kernel answers, so a busy start still has its 30 s. A kernel that has dropped the connection resets it, and 5 s of silence end it. With keep-alives on, `TCP_USER_TIMEOUT` decides when to give up (tcp(7)); the count of probes gives macOS the same limit. Linux answers such probes at most every 500 ms by default (`tcp_invalid_ratelimit`), which a second clears.

Afterwards the options are as they were: no probes from the dialler, and one every 15 s from the other end. Under `deadAfter`, one lost probe of a quick series would end a sound connection. An edge and its steward's leader connect through the same code. Two tries to show the stall between them failed even without the fix.

A shorter limit, or a second handshake beside the first, would send a busy node more work when it can least afford it ([peer-transport.md](../peer-transport.md)).

| Real processes, on a loaded machine | Before | After |
| --- | --- | --- |
| Admits lost, after a crash or a long pause | 100 of 100 | 0 |
| First renewal after a cut of 12 s | 16.8 s | 0.2 s |
| The same after cuts of 1, 2, 3.4 and 4.5 s | not run | 0.7, 1.3, 0.4 and 0.1 s |
| Start of 90 edges on one core, three runs | 8.4-9.3 s | 8.0-11.8 s |
| Start of 12 edges that share 1 Mbit/s with 3% loss, two runs | 10.7-12.0 s | 11.0-11.5 s |

**Cost.** Eight more socket options are set at each end of a handshake, and a handshake that waits costs each end a probe a second. A caller that has waited over 4 s to be accepted is dropped if the first probe goes unanswered for a second, and dials again. No format or protocol changes.

**Tests.** In `internal/host/peer`, `TestADialEndsWhenItsHandshakeIsCut` and `TestACallerThatIsCutOffGivesUpItsPlace` fail without the fix. `TestAHandshakeWaitsForASlowProcess` and `TestQuickProbesEndWithTheHandshake` guard what must not change.

**What is left.** These follow from the code, and were not shown.

- After a cut of under 5 s, a handshake waits for the kernel's next retransmission or for its end, which may be up to about 3 s after the heal.
- A proxy that acknowledges a handshake and never forwards it still holds the dial for 30 s, as it cannot be told from a busy peer.
