# What a Raft replica must learn after a restart

A disk that is rolled back in place looks current. The replica on it has forgotten acks and votes that others still
count on. The starting rule was: after any restart, learn the term and best log of three of the other four, and then
behave as if they were your own.

## That rule is not enough

The one who does not answer may be the very one who holds the forgotten word.

1. Leader L sends entry e to R and to A. R acknowledges it. A's copy is slow. L is paused.
2. R is rolled back. A, B and C tell it, truly, that they know of no e.
3. A's copy arrives. L wakes, counts L, R and A, and commits e.
4. R, B and C elect a leader without e, and commit something else in its place.

`TestAForgottenAckHeldByASilentLeader` plays this on the real code, and gets two histories under the starting rule.
`TestAForgottenVoteHeldByASilentCandidate` does the same with a vote, and gets two leaders in one term.

## Options

| Option | Verdict |
| --- | --- |
| Wait for all four | Safe, but one dead member and a restart of two others stops the steward. Not built. |
| Always rejoin under a new id | A whole-cluster restart leaves nobody to admit the new ids. Not built. |
| If one is silent, make three jump to a much higher term first | Safe only if the jump passes the silent one's term. No constant does: another replica's survey may have made the silent one jump by the same constant. |
| The same, with the silent one's term bounded | Shipped. |

The bound comes from pre-votes. A replica that is asked for a pre-vote for term t first moves to t-1 and saves it. So
nobody stands in t unless a majority has saved t-1, the survey hears at least t-1, and a jump of two is enough.

The second round costs an election, but only on a restart while a member is silent. The deposed leader stands again at
once. When all answer there is no second round, and a rolling restart of the followers costs no election.

## What else it took

- **The leader's own sync.** The leader sends entries while it syncs them, so three followers can commit one that it
  then loses in a crash, and its answer would not show it. The commit index that it sends is capped at what it has saved.
- **An old roster.** A rolled-back replica also has an old list of members. With two members that were replaced while
  down, it has a majority of that list. So a discarded replica's tombstone keeps the last roster and commit point that it
  knew, and answers with them (`TestFormerMembersDoNotFormAGroup`).
- **Ids are drawn by the joiner.** If the leader chose them, a wiped node could be sent a snapshot for the id it had
  before. The leader invites, and the node offers a random id that it keeps only in memory until it has data. This also
  skips candidates that do not answer.
- **Heartbeats name the last acknowledged entry**, so a shorter or different log is found before the library panics.
- **A founder that starts late** looks just like a lost disk set up again from `init`'s files, so it rejoins as a
  learner. When 400 processes started over 5 s on one machine, 16 of 245 founders did. Founders now wait 2 s for the
  last of them, not 250 ms; that start has not been measured again.

## What went wrong

- **A deadlock**, in 1 of the first 2,000 seeds of `TestChaos`. A learner held the best log, with its own promotion in
  it, not known to be committed. The voters had restarted, and would vote for nothing less; the learner could not stand.
  Simply ignoring learners' logs is unsafe, as its ack may have counted. Now nothing is proposed while a change of members
  is in flight. So a replica whose ack has counted knows that it is a voter, and only voters' logs are heeded.
- **Repeated surveys blocked elections.** A replica with no leader surveys again, in case the log it waits for has died
  with its holder. At first the new result replaced the old. With 700 ms syncs it kept forbidding the term of the
  election under way, and one seed had no commit in 20 s. A later survey can now only ease the limits.

After these fixes, 10,000 seeds of `TestChaos` pass.

## What it does not cover

If every other member answers, any minority of disks may be lost or rolled back. With a member silent, one undetected
rollback at a time is covered, not two: replicas that are restarting must be believed, or a whole-cluster restart with
one machine dead would never end. And with two of five dead, a third that restarts waits for one of them.
