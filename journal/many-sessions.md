# Many sessions on one client

**The problem.** One client with 100,000 sessions (ttl 30 s) lost 99,688 of them when its edge was down for 8 s, although each had at least 12 s left when the edge came back.
Every session had a goroutine, and its own `Extend` with its own backoff of 5 to 250 ms. With 80,000 of them due, that is about 400,000 attempts a second. The client's cores went to
failing, the edge was then met by all of them at once, and calls timed out in a queue that was in no useful order.

**Options.**

| Option | Why not, or why |
| --- | --- |
| A longer backoff for each session | The load still grows with the sessions, and one that is about to expire waits as long as one that is not. Not built. |
| One `BatchStream` | It answers in order, so a silent connection holds everything, and a client would use up one of the edge's 256 streams. Not built. |
| `Batch` calls from one queue | Chosen. While the edge fails there is one call for each pause, whatever the number of sessions. |

**What the design had to get right.**

- Reserving again after `data_loss`, and putting back a lost `Modify`, are steps in the same batches. A lost disk sends every session down those paths at once, so leaving them as single calls would have kept the fault.
- Only a failure of the whole edge starts the shared backoff. If any refusal did, the sessions on a cut link, which become the most urgent of all, would hold up the healthy ones. They wait a quarter of their remaining time instead, and [pay for the places that they use up](bugs/refused-sessions-starve-sound-ones.md).
- Due times are rounded down to 10 ms. Otherwise a quick edge is sent batches of one.

**Result.** In the same trial, on two cores, none of the 100,000 is lost. `client/renewer_test.go` replays an outage, a slow start, a lost disk and a cut link
against an edge that has time for all sessions only if the most urgent go first.
