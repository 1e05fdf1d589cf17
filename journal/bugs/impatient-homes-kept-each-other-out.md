# Homes that retried within a second kept each other out

After a restart, 7,500 homes connect at once. If each hangs up after 0.7 s and tries again, [most never got in](../crowds-at-the-door.md#homes-that-give-up).

**Cause.** The kernel's queue is served in order, and it grows until its oldest client is about to give up. So every handshake went to a client that would not stay for the answer.

| Option | Verdict |
| --- | --- |
| A short kernel's queue | Every larger burst would wait a second for its next SYN. |
| Close whoever has waited long | Callers that would have waited get an error. |
| Set old connections aside, and look again later | They come back as one queue, so it only moves the patience at which this happens. |
| A lobby for the head of the queue, newest first, which hands on those that have gone | **It gained nothing.** Passing a dead connection through TLS cost so much that the oldest had always gone, and the newest never had a turn. |
| **The same, but the lobby closes those itself, and serves the newest only while its newer half is still there** | Chosen. |

The lobby holds a quarter as many connections as there are places, and evicts nobody. It is served in order unless a client has given up in the last second. Even then every fourth turn goes to the oldest, unless the lobby is still being cleared.

These are three runs each of `edge -only hasty-comeback -window 15s crowds`, by turns on a quiet 32-core machine. The edge had one core.

| | 387bbe94 | e8e2f380 |
| --- | --- | --- |
| Homes left out, of 7,500 | 5,538, 5,937, 6,300 | 0, 0, 0 |
| The p99 of the time until a home was in, s | | 9.2, 10.3, 10.3 |
| The steady caller's p99 meanwhile, ms | 7.0, 6.7, 7.4 | **12.2, 17.7, 14.5** |
| Its longest answer, ms | 13, 21, 12 | 21, 98, 26 |

The design was chosen by single runs on four cores of a busy machine. In the first two rows the crowd used plain X25519, which costs it less.

| The edge has | Before | The first lobby | Now |
| --- | --- | --- | --- |
| Half a core: homes left out after 25 s | 6,175 | 6,288 | 750 |
| A core: the p99 of the time until a home was in | 11.0 s | 7.2 s | Not run |
| A core, and a crowd that saturates its own three: left out after 20 s | 5,826 | 7,002 | **6,861** |

**The last row is no better, and may be worse.** The crowd is then too slow to finish a handshake in the time that the lobby leaves it, which is about a tenth of a second. Homes that are that far away would fare the same.
The steady caller's p99 was 29 ms in the first row, for 15 before. We did not find out how much of that is the lobby, and how much the homes that now get in. With the first lobby, `storm` admitted 1,400 and 1,542 a second, for 1,307 and 1,595.

## The lobby's pace

Much of the steady caller's loss was the lobby's own work. It took in 36 connections and closed up to 32 between two looks at the network, and unlike the handshakes it did not stand aside for a sync.
These are three runs each of the same benchmark on the quiet machine. Every home got in each time.

| Taken in and closed for each look | Stands aside | The steady caller's p99, ms | The p99 of the time until a home was in, s |
| --- | --- | --- | --- |
| 36 and 32, as above | No | 16.9, 18.6, 12.0 | 14.0, 10.8, 9.4 |
| 9 and 8 | No | 10.6, 11.4, 10.1 | 11.4, 10.2, 9.6 |
| 9 and 8 | Yes | 8.5, 16.2, 9.2 | 10.4, 13.0, 9.8 |
| **18 and 16, which is chosen** | Yes | 10.5, 9.9, 10.4 | 9.6, 9.6, 9.4 |

The host took time from some of the runs, among them the slowest of the first and third rows. In the measured builds the wait for a turn came after the next connection was handed on, and it now comes before. That form and the other crowds were not timed again.
**The p99 is still about 3 ms worse than when the homes stayed out, and twice the promise.**

**Tests.** `TestWhileClientsGiveUpTheNewestGoFirst` replaces the known issue's, and `TestPatientClientsAreServedInOrder` holds the other side.
