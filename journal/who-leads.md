# Slow disks, seats, and the end of pacing

## A leader with a slow disk

Entries already travel while the leader syncs them, but nothing is committed until it has, because a recovery probe relies on the leader's log. So at 200 ms a sync
every refill took that long, and healthy edges rejected 10%. A disk counted as bad only once it had saved nothing for a second.

| Option | Verdict |
| --- | --- |
| Commit on the followers' syncs alone | It breaks the argument of the recovery probe, and the leader's own edge would still be slow. |
| A fixed limit, such as 20 ms | With every disk over it, a leader at 200 ms stays, beside followers at 25. |
| **Compare with the followers** (chosen) | Each answer carries the slowest of the follower's last three syncs. The leader hands over when the *quickest* of its own three is over 10 ms and four times that. |

That took three syncs, or 600 ms. With real processes and a tenfold surge that began with the slowdown, healthy edges still rejected 1.2% over 17 s. So a leader also hands over once a
single sync has taken 50 ms, to a voter that has saved the same entries already. A lower limit would answer the outliers of ordinary disks with a handover and a handback.
Disks that are all slow move nothing. A voter whose disk is twice as slow as the leader's does not win the leadership back for its seat or its region.

## Seats

Steward machines beat every 50 ms and campaign 20 ms apart, in the order of their seats. In the package's test, with 1 ms one way, the next seat commits within 220 ms of the
leader vanishing without a word. Edges that host stewards keep the slower tempo, since heartbeats are most of their background work.

When machines are added to a running cluster, the wanted size may fall from five to three. The old rule would first have removed two edges, and with one machine that had
not been started yet, four. Working edges now stay until the machines have joined.

## Pacing

A busy leader used to send each entry at once to only a majority, which saved nearly half of its packets. That mattered to a leader that was also an edge on one core.
It made a commit wait for the chosen two rather than the quickest two, and kept the others from winning an election. It is in
[experiments/pacing](../experiments/pacing/pacing.patch), which applies to the commit that added it.

## A hold-down after a handover

The independent check, on a machine at a load of 100 to 200, saw one steward change leader 57 times in 65 s. Whether stuck syncs or lost heartbeats did that could not be told from outside. But a test in which each
new leader's disk stalls once for 100 ms showed that the first can: the leadership moved at every stall. Making every leader stay 5 s before one stuck sync counts failed the test of a slow disk, since a leader that
has just been elected must still leave within 100 ms. So only a leader that was handed the leadership waits. Three slow syncs in a row still move it at once.
