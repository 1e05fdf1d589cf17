# Plain calls that share a batch

**The problem.** A Reserve and its Release through the Go client's plain calls cost the caller 15 to 23 times the CPU that they cost on a `Stream`, depending on the host. Nearly all of it is gRPC's own work for each call. A server that makes one call for each of its own requests has no easy way to use a stream.

**The design** is in `client/sharing.go`. Up to eight calls under way go as before. Further ones take turns: one that finds the turn free goes at once, and the rest gather and go as one `Batch` when that is answered, or after 1 ms at the latest.

| What a call means | How that is kept |
| --- | --- |
| Deadline, cancellation | The caller returns at once. An unsent operation is taken out, and a batch ends with its last caller. The request is copied, so the caller may change it afterwards. |
| Errors, retries | A batch is one attempt of each call, under the same retry loop. If it is refused whole, nothing was applied, and each call goes by itself. So one bad request fails nobody else. |
| Token, edge, subscriber, tenant | Each batch is a new call with the client's headers. A context with headers of its own goes alone. |
| A stated `wait` | The call goes alone. |
| The topology's `wait` | The client cannot know it. A Reserve is tried in the batch with `wait: 0s`, and if quota is on its way it goes again at once, alone and unchanged. One with several options goes alone from the start. |

The last row has a price: the edge counts and lists one more rejection for such a call. `Modify`, `Atomic` and a session's first Reserve never share. A batch's result lacks the `expiresIn` that a session needs.
`Get` shared at first. But a read token may make no `Batch`, so each of its Gets went twice, and the edge logged a refused call that its user had never made.

## Figures

`benchmarks/commands calls`, against an edge of 36f29d99 on loopback, with three threads on a host whose load was three times its cores. The table has the caller's CPU for a pair, in µs, as the range of three to six runs.

| Callers | A gRPC call each | Plain calls now | Each awaits its result on a `Stream` | A `Stream` that never waits |
| --- | --- | --- | --- | --- |
| 1 | 135 to 197 | 144 to 151 | | 4 to 6 |
| 4 | 96 to 122 | 100 to 109 | | |
| 16 | 70 to 90 | 40 to 65 | 26 to 27 | |
| 64 | 62 to 79 | 18 to 32 | 21 to 24 | |
| 256 | 80 to 89 | 19 to 22 | 15 to 18 | |
| 1,024 | 82 to 91 | 21 | | |

**The aim of three times a stream's CPU is missed: it is about four.** The third column is the floor for callers who each wait, and that is itself three times a stream's. The profile is flat, and the collector and the scheduler have the largest parts. Leaving out the request's copy would give 16 to 19, but a caller who has timed out may then change what is being sent.

## What lost

| Option | Result |
| --- | --- |
| Gather as soon as one call is unanswered | 2 callers took 180 to 228 µs, against 84 to 127 without sharing. A batch of one or two costs more than its calls, since it needs a goroutine and a timer. |
| Two turns at once | 4 callers took 135 to 185, against 71 to 114. |
| Four turns at once | Few callers lost little, but 64 took 31 to 34, since the batches were smaller. Counting the calls under way gives the better of both. |
| A hidden `BatchStream`, with a tag for each call | Not built. By the third column it could halve the cost at 16 callers, and gain a fifth at 256. But an edge has only 256 streams, which an export needs too, and a stalled disk would have every client open one. nginx also cuts a stream after 1 MiB by default, and a stream keeps its first token. |
