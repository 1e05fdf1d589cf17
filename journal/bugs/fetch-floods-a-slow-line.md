# A restore never ended on a slow line

Found by model testers: `slow-link-restore` in the `disk` cases, and `slow-line-never-restores` in the `reports` cases.

The edge repeated its request until a chunk came, and each repeat queued the chunk again. At 10 Mbit/s, 835 MB on the line brought back none of 250,000 reservations.

A chunk is now asked for once. The answer to a poll travels behind it, and so shows a loss. The same book came back in 26 s, with 29 MB on the line. Each figure is from one run.

Set aside, by reasoning: backing off the repeats. That still sends chunks twice, and has to guess the line's speed.

`TestAFetchOnASlowLineCarriesEachCopyOnce`, in `rig/slow_copies_test.go`, allows a line of 1 Mbit/s a tenth more bytes than the copies have. On the commit before the fix the edge is not ready in twice the time that they need.

## Lines under about 0.7 Mbit/s

A model tester of the core saw such a fetch count as stuck, so that an edge which had stopped cleanly was fenced. The least chunk was 32 KiB, the second was always twice the first, two backups share the line, and two seconds without a chunk meant stuck.

Chunks now begin at 2 KiB, and a backup gets four times its last chunk's time on top of the two seconds, up to 18 s in all. That costs four more round trips for each copy, and a slow backup that dies is waited for longer.
`TestAClosedLogIsInheritedOverAnyLineThatCarriesData` fails without it at 16, 64 and 256 kbit/s.

## A queue that was not the fetch's own

A model tester of the core found that this made a fetch crawl (`busy-line-starves-fetch.py`, `refills-starve-restore-again.py`). A chunk that took 250 ms longer than the quickest halved the next, whatever had delayed it.
Behind a download's queue of 500 ms that meant 2 KiB for each round trip: 4 MB had not come over 10 Mbit/s after 500 s.

The fetcher now looks at what the halving did. If the smaller chunk still took three quarters of the time, that time is the line's, and becomes the base from which chunks grow again. The base is at most two seconds, so that two fetches
which share a thin line cannot drive each other up until they seem stuck. The two scripts took 16 s and 11 s, one run each. Putting the least chunk back to 32 KiB gave the tester 49 s and 7 s, but loses the thin lines again.
Several chunks in flight were set aside, by reasoning: a poll could no longer show which one was lost.

`TestAFetchKeepsItsPaceBehindOtherTrafficsQueue` fails without it.

Behind a queue of over 2.25 s a fetch still crawled. A base of up to 8 s is now believed, but only from a chunk of the least size, and only until a chunk comes sooner. The test's queues of 3 and 6 s fail without that.
Behind a longer one a fetch still crawls, and the shipper takes a backup for absent from 2 s on.
