# Making the one retry succeed

A reject for lack of quota fetches the amount on every link of the path, and holds it against recalls. That alone let 98.7% to 100% of
uninett2010's false rejects succeed on the retry, from run to run. The target is 99.9%.

The failures were thefts: another request at the same edge took the slack just before the retry came. Retry success and false rejects a
million, on the workloads of [ladders](ladders.md):

| Guard | u | 2 | fast |
| --- | --- | --- | --- |
| None | 99.62%, 3,492 | 99.20%, 9,805 | 100%, 1,522 |
| Guard up to four holds; know the retry by its size and time | 83.31%, 3,860 | 100%, 10,511 | 100%, 2,701 |
| Know it by its id; guard always | 100%, 3,714 | 100%, 10,014 | 100%, 2,911 |
| Guard only in the last 1.2 refills before it is due | 99.76%, 3,683 | 99.73%, 9,805 | 100%, 1,726 |
| Guard in the last 2, or when the link has no other room | 100%, 3,514 | 100%, 9,544 | 100%, 1,726 |

Guarding by size made things much worse on paths of several links. Each link had its own idea of when the retry was due, so a slower
one took the retry itself for a thief. The edge now passes the gauges a hash of the id, and the time that the caller was really given.

Guarding always is wasteful, since every thief refused is a false reject of its own. An early thief does no harm: there is time to
refill again. The last row is what ships. The guard is also dropped after a hold goes unclaimed, so callers that never retry pay nothing.

"Link full" gets no retry, so it must not be said on stale news. It now needs either the steward's standing word that the link is full,
which the steward takes back, or a figure so fresh that little can have been freed since.

On a link that is tiny, lively and overloaded at once (1 Gbps, 12 sharers, holds under a second), only 86% of retries succeed (93% before the guard was limited to three holds). The
link is often really full by then.
