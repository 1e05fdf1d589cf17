# Restarts and clones of a steward's members

[replica-survey.md](replica-survey.md) tells how a restarted replica learns what it may have forgotten. The code now calls that
survey the recovery probe, and its caveat the vote floor.

## Skipping the probe

The probe needs three of the other four, so after a restart of every process with two machines dark, the steward stayed down.
A log that the boot mark proves has forgotten nothing, and needs no probe. Our first interface was one flag, "same boot". It was
unsafe twice over: a rebooted process that is killed during its probe would be excused at its next start, and the vote floor lived
only in memory. So the floor is now logged, and the mark covers a log only once it is. A log that the mark contradicts is discarded,
since a majority put back together would pass each other's probes.

## A clone whose original goes on

The probe covers what a replica promised before its start. It says nothing of what the original promises afterwards under the same id.
With the original beside two members and the clone beside the other two, each side has a majority.

| Option | Verdict |
| --- | --- |
| A rebooted replica always rejoins under a new id | After a fleet's power loss nobody is left to admit the ids. |
| The same, only when there is a leader | The typical clone is of a leader that was cut off, and then there is none. |
| Rely on the node learning that it is superseded | That needs a commit, which is what is in doubt. |
| **Each probe announces a higher incarnation, and members ignore lower ones** | Shipped. It costs each member one sync for each reboot of another. |

Telling the three who answer is not enough. The silent fourth can be elected later by one of them and the original, and then
count the original's acks. So votes carry what the voter knows, and so do snapshots and changes of members. With that left out of votes,
`TestALeaderThatMissedAClonesProbeLearnsOfItFromAVote` gets two histories.

A superseded replica probes again rather than discarding itself. A start that died early can leave a higher number with one
member, and a discard for that, on a majority, would lose the ledger.

The package's random test did not catch the missing rule in 100 seeds, although it clones members. The scripted tests do. With
clones, proven restarts and power losses mixed in, 6,000 seeds pass.

Not covered: two members cloned or put back at once, while a third is silent. [small-stewards.md](small-stewards.md) says why, and covers smaller stewards.

## The late pre-vote

The library counts any granted pre-vote toward the one that is open. Two grants for term t, delayed until the pre-vote for t+1,
made a candidate two terms ahead of a majority, which is past the probe's jump. A grant now counts only for the term that it names.
We went through the other late answers: votes carry a nonce and must match the term, a handover must be of the present term, and the rest
only delay. The rule itself is now asserted whenever a replica becomes a candidate.

## Heartbeats

A follower that has acknowledged more since the last heartbeat cannot have been rolled back, so if it was also sent an append in that
period it gets none. On `evening` (100 edges, 20 s, one seed) Raft's messages a request fell from 0.303 to 0.260. Failover is as before:
367, 421 and 636 ms at the median, with 1, 5 and 20 ms one way.
