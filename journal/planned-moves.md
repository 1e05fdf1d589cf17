# A planned move puts its replicas on trial

## The problem

The manual's move is to stop an edge, copy its folder and start it. A copied folder's replicas were discarded, and rejoined under new ids, which takes a few
changes of members and about a second. The edge was ready in 50 ms. So an operator who moved the next edge at once took a steward's majority, and the cluster stayed
down until `refound`. In a cluster of one or two, a single move did. Fresh simulator seeds showed it in 20 of 1,000.

## Options

| Option | Verdict |
| --- | --- |
| Keep the edge "not ready" until its replicas have rejoined | It does nothing for a script that does not wait, or for a cluster of two. |
| Move the replicas away before stopping | Five edges have nowhere to put them, and a plain restart would pay for it too. |
| Treat a closed copy as a rebooted disk | A whole cluster restored from a cold backup would then grant its capacity twice with no warning. Today that is caught. |
| Hand each member a token at the stop, and believe a copy that matches it | Cold backups of most members, taken together, match each other's tokens. |
| Keep the replica on trial under its id, and let a stop wait until it can be spared | Built first, and described next. It [lost commits](a-move-that-becomes-a-clone.md) where discarding had not. |
| **The same, but a replica that passes its trial is discarded** (chosen) | Built second. That entry has its figures. |

A replica on trial recovers in one round trip, from a majority that has a leader without it. That is just when it could have rejoined before. To the others' probes it counts
as lost, so nothing rests on a copy that did not before.

The trial alone is not enough. Of three members, the first moved one needs both others, and the second may already be stopping. So a stopping node calls the roll, and goes on
serving until a majority of the others has answered as recovered, for at most 2 s. With five members, one dead one costs no wait.

A pair never has a majority without both. I first let the partner vouch alone, which made a pair's move need no command. One seed in 200,000 then started both members twice, from closed copies beside
their originals, and each couple committed. Discarding copies had been safe against that, so the rule went again.

Keeping the id had a second cost, which that seed led me to. The old machines of a cluster that was moved one by one could all be started again, and would recover from each other. New ids used to
prevent that. So a move leaps the replica's incarnation, and a folder that hears of a leap past its own is on trial too.

## What is left to the operator

A member of a steward of one or two, and most members moved at once, look exactly like a restored backup. They wait, say so, and go on after `attest`, with nothing fenced.
A copy of a folder that had not stopped cleanly is no planned move, and is discarded as before.

With real processes, moving every edge in turn with no pause now passes for clusters of 3, 5 and 9.
