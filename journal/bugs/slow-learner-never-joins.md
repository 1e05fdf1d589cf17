# A new member behind a slow line never joined

Model testers found it: `slow-learner-never-joins` in the `backups` cases.

**How it showed.** With large books and 500 kbit/s to the only spare node, a steward sent 13 invitations and 4.7 MB in 85 s, and stayed a member short.

**Cause.** Heartbeats wait behind the snapshot, so the learner was silent for 3 s and was removed. Meanwhile the leader took the snapshot for lost after each second, and queued another.

**Fix.** A follower's silence does not count while its first snapshot could still be on its way at 16 KiB/s, for at most two minutes. A snapshot is sent again only if the follower
answers more than a second after it left, since that answer is to a heartbeat which was behind it. The case now takes one invitation and 0.7 MB.
`TestALearnerJoinsOverALineThatTakesSecondsForTheSnapshot` shows both.

**Cost.** A node that dies while it is being sent large books holds up its own replacement for that allowance: 25 s for 400 KB. Small books cost nothing.
We weighed having the learner call the leader while it waits. That tells a dead learner from a slow one, but not a slow line from one that is cut one way, so it needs the same bound and a timer besides.
