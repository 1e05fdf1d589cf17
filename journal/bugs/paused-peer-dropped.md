# A paused peer's connection was dropped

**Symptom.** A node that stopped reading for 1.5 s in the middle of a large message lost its connection, and the message began again. A test with a snapshot of 16 MiB showed it after 2 s.

**Cause.** We took `TCP_USER_TIMEOUT` to count only unacknowledged data. It also counts data that waits behind a closed window.

| Option | Why not |
| --- | --- |
| A longer limit | Every cut would be noticed later. |
| Poll `TCP_INFO` on every connection | It wakes an idle edge twice a second. |
| Lift the limit while a write blocks | The kernel takes up to 32 KiB without blocking. |

**Fix** (`peer/window.go`). Once 16 KiB have been written with nothing heard, a timer looks at the connection every 0.5 s until all is sent, and lifts the limit while the window is closed.
A peer that stays silent is still dropped as stalled, after 8 to 12 s. A second test shows that a real cut is still seen by the kernel.
