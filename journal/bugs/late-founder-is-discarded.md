# A founder of a fresh cluster was discarded

`TestMostOfARegionReturnsFromABlackout` in verify/e2e began to fail now and then, and a developer saw in its logs what the failures shared.

**How it showed.** Some milliseconds after the first election, a founder logged "replica discarded: it is empty, and the group is already running". The blackout came before it was replaced.
Two dark members and one discarded left the steward without a leader. No answer was wrong, but a new cluster began with less redundancy than it was given.

**Why it was discarded.** An empty founder that hears of a committed entry looks like a lost disk that was set up again from init's files. But the others need only its answer to their probes, and do not wait for the end of its own.
So the founder that heard last could hear of the group's first entry. cadb773 has that race too. Asking the edges as witnesses widened it, since every founder now waits for their answers, each behind a handshake.

**Why it was not replaced.** Its tombstone kept what the answer had shown, and an edge's answer names no members. So the leader took it for a machine that had never held the replica, and waited 700 ms ([no-leader-after-clones.md](no-leader-after-clones.md)).
On cadb773 only members gave such answers, and the leader acted at once.

**Fix.** See `replica/founding.go`. A member now says whether it knew the prober's incarnation while its own log was empty. It could have answered then with nothing to show, so its word proves no loss. Nor does an edge's.
On such a word the founder asks the members again. It stays if one of them holds the entry, and is discarded if none does. Any other member's word discards it at once, as before.
The tombstone always names the members. The leader's wait is unchanged.

**Tests.** In `replica/founding_test.go`, `TestAFounderThatHearsLastKeepsItsPlace` and `TestAFounderDiscardedOnAnEdgesWordKnowsThatItWasAMember` fail without the fix.
`TestFoundersThatLackWhatAnEdgeRemembersAreDiscarded` holds before and after. The end-to-end test is unchanged. Six at a time on a loaded machine, it failed 5 of 150 runs before, and 0 of 360 after.

**Cost.** One more field in the answer to a probe, and nothing on disk. Founders that were all put back to how init made them are discarded one round trip later, or 2 s later if one is dark.
A founder that starts more than 2 s after the others, or restarts before it has held an entry, still loses its id and is replaced.

**Options not taken.**

- Only mend the tombstone. The group would still be one short for some round trips after its founding.
- Let an edge's word only raise the vote floor. Four wiped founders could then elect a fifth that holds what the edge remembers, but not all that was committed.

**Wrong guess.** We first suspected the leader's wait alone. It is right, and was given a tombstone that said too little.
