# The simulator: what to check, how hard to hit, and what it found

## The problem

The promises must hold through faults that real tests meet once in a long while, and a failure must replay. The core was
written as a state machine for this, so the engine is small. The real decisions were what to check, and how to know that
the faults reach far enough for a pass to mean something.

## What to check

Summing live reservations against capacity catches a bug only if the link is also full at that instant. So the checker
also tests the inductive step after every step: for each edge and link, what is live plus the slack in hand is at most
what the latest committed ledger holds for that edge. Over 300 seeds for each of 17 planted bugs, `overbooked` fired
once. The per-edge rule fired, as `unbacked-quota` or `early-reclaim`, more than 500 times.

The checker takes an edge's decisions to be in the order of `Submit`, which is stricter than what a client can know.
A change that got no answer may have been made, so it counts only what holds either way, until a later answer settles it.
That is what catches a return before the sync: the release is lost in the crash, a read shows the reservation again,
and it counts as live against quota that has gone.

## How hard to hit

The first fault mix was independent faults, with a random subset of kinds in each seed. It passed 12,000 seeds but for two
that lay outside the assumptions, and we took that for good news. Then we planted bugs. Seeds that failed, of 200:

| Planted bug | Independent faults | With plots |
| --- | --- | --- |
| Answer before sync | 3 | 37 |
| Return before sync | 0 | 0, then 8 of 400 once the plot also released in bulk |
| No epoch or run check in the ledger | 0 | 1, then 8 of 500 with a plot that delays a return |
| No survey before voting | 0 | 6 |
| Not found after a lost disk | 1 | 15 |

A crash must land within a millisecond of a write, and the node must be back before the reservation expires. A plot
(`chaos/plots.go`) lines such faults up with random timing: stall the disk and then cut the power; delay a node's
messages past its restart; roll a replica back and move it to the minority's side. The same change made requests
smaller and restarts quicker. The next 2,000 seeds found two real bugs that the 12,000 had missed.

That lesson came twice. A separate check on real processes found a wrong answer (11 below) that 15,000 seeds with plots
had not. One more plot found it in 7 seeds of 2,500.

A dozen nodes with a hundred reservations never compact a log or ship it in pieces. Making those limits settings would
put test switches in the product. Instead a test rewrites the constants on their way to the compiler, as it does for the
planted bugs. That has found nothing so far. Without it, chaos runs 95% of the edge's statements and 96% of the replica's;
the rest is mostly refusals of bad input.

## Bugs found

| | What happened | Cause |
| --- | --- | --- |
| 1 | A wiped edge said "not found" for live ids. | It counted as having lost its disk only if a witness remembered it, and its backups had been wiped too. |
| 2 | A steward was founded twice in one generation. | A sole node's time was trusted one step before it was set, so a wiped disk was dated 1970. |
| 3 | A reservation was shown with a blank link. | The plan's log was corrupt, and the edge answered before it had the plan back. |
| 4 | A node woke from a suspension and granted short ttls. | It ignored a wall clock that had stepped back, even one that was still ahead of its own time. |
| 5 | A node refused admits until it was restarted. | It had adopted a clock 0.22 s ahead, which one peer confirmed, and its time could never go back. Now time stands still until it is right. |
| 6 | A steward lost committed entries after an old copy of a disk was restored. | The folder stopped counting as a copy at the edge's first sync. A crash before the replicas' tombstones were synced brought them back as current. |
| 7 | A repeated `Reserve` was told that a live id had ended. | It had been restored from a backup that lacked its extension. |
| 8 | 180,000 Raft messages passed between two nodes in about 50 ms. | A rolled-back follower refused every append, and each refusal drew more. We had met it a quarter of an hour earlier, perhaps: one run grew to 77 GB before there was a `storm` check. |
| 9 | An edge rejected a request for ever, at 94% full with room in the pool. | Its ask was overtaken by a later report, the full resend was not urgent, and the gauge waited for an answer. |
| 10 | One peer message made a node panic. | An unreadable Raft entry. The fuzzer took seconds. The replica now discards itself. |
| 11 | As 7, on a rolled-back disk that no witness had answered yet. | "Ended" was said on the disk's own word. |
| 12 | Two nodes with right wall clocks were 0.2 and 0.3 s behind, and trusted. | Peers confirmed each other's monotonic time, so errors that they shared added up. A unit test then showed 100 ppm of shared drift putting time 360 ms ahead in an hour, past the allowance. |
| 13 | A steward was founded twice in one generation, again. | A replica's log and the plan's were both corrupt, so the tombstone was given an old generation. |
| 14 | A wiped edge was fenced twice, and froze what it had just admitted. | A backup of the old life spoke after the new one was vouched for. |
| 15 | A steward stayed five plans behind for ever. | Draining nodes learnt of plans only from the peers of their old plan, which were draining too. |
| 16 | A refounded steward offered a whole link while a dead edge still had reservations on it. | A restarted edge claimed its use before it had worked off the expiries in its log. The steward took the inflated claim off the others' fence, and then got it back as a return. One seed showed it. |
| 17 | A rolled-back edge admitted for a second, until a late witness spoke. | It had shipped its old log to an empty backup while it waited for the other. After a second restart that copy vouched for it. |
| 18 | A node with both clocks stopped went on granting short ttls after a peer had answered it. | See [time](time.md#a-frozen-node-that-did-not-believe-its-peer). The checker had excused it. |
| 19 | A steward was founded twice in one generation, a third time. | A sole node with a clock 50 ms slow was wiped 34 ms after `init`, so its new disk seemed older than the steward. The first stewards now have no date, and only `init`'s disks found them. Later ones still have one, which is now a stated assumption. |
| 20 | Two nodes with right wall clocks were 0.2 and 0.3 s behind, and trusted, again. | See [time](time.md#short-suspensions-that-added-up). |
| 21 | As 14, but the backup spoke only after a further restart. | The edge had never heard of that life, and lives had no order, so it could not tell this from a rollback. Nothing was lost, but an `Extend` was refused. It stood for one release; now [lives are dated](lost-disks.md#lives-need-an-order). |
| 22 | A node that woke from a freeze acknowledged an `Extend` whose ttl it could not give. | It knew that it was behind, but went by the first reply that it had read and not the latest. |
| 23 | An id was admitted again 1.7 s after it expired, and after a wipe read as unknown. | It had expired as a restored reservation, and such tombstones stopped counting when the operator ended the fence. |
| 24 | As 19, after a refounding. | The assumption that 19 left. The focused mix broke it twice in 30,000 seeds, so [a disk's date](lost-disks.md#lives-need-an-order) now allows for its clock's error. |
| 25 | Frozen nodes granted short ttls, in ten ways. | See [time](time.md#what-is-really-undetectable). The checker had excused the commonest, and the faults seldom reached the rest. |
| 26 | A refounded steward did not wait for a retired edge that had live reservations. | Two seeds showed it, and the harness's `retire` turned out to ignore fences, which the real one heeded. But neither heeded a refounded steward's fence, so a second refounding within the horizon could have overbooked. Both now ask one function. |
| 27 | A wiped edge said "not found" for a live id. | Three lost disks: the first released the id, the second lacked that backup and admitted it, and the third believed the old tombstone. A restored tombstone now keeps the id dead but answers "may have been lost", at the price of a second tombstone for a minute. Preferring the later life's record would not cover an admit that was never shipped. |

## Counter-examples to the design

- **An empty backup as a witness.** A disk was rolled back, one backup was cut off, and the other had nothing. Its "I
  know nothing" vouched for the disk, and the edge admitted for a second until the first spoke. A restart now needs a
  backup that remembers the edge, or the word of both. A first start still takes the word of one, so that a cluster can
  come up with a node missing; a folder copied afresh from `init` is therefore exposed.
- **A rollback beside lost replicas.** Of three, one was corrupt and one rolled back, and the third had lagged. All three
  answered the survey, so it ended, and committed entries were gone. Refusing would make every restart beside a wiped
  member need an operator. It is now a stated assumption: the spoilt are a minority.
- **A rollback of a sole founder**, to before a refounding. It founded the steward again, and had nobody to survey.
  Assumed not to happen.
- **A rollback just after a member is removed.** The removal was committed by the leader and the member that it
  removed, which then discarded its log. The leader was rolled back, so nobody had the entry. The group stops, safely,
  and must be refounded.
- **Two losses across a change of members.** The leader of four removed a wiped member, and was wiped before the others
  heard of the commit. Two of the three real voters were intact, but they knew only of four. This also needs refounding.
- **Retiring a member that was only just removed.** The leader of two removed the other and crashed before it had saved
  the commit. It needed that member's vote once more, and the harness had retired it. The real command asks a living leader,
  which leaves only the time of one sync for this; the harness now does the same.
- **A rollback to old members.** Of three, one lagged and one was removed, and later lost its tombstone. The leader was rolled back to before the change, and it and the laggard
  elected each other. To them it was one lost disk of three, which must not stop a group. The spoilt must be a minority of the members that the old disk knows, too, and the harness now keeps to that.
- **A forked plan.** A change that added a link was committed as the Arbiter was lost, and the operator refounded it from
  the plan before. Two nodes had the change, and refused the new plan for ever. Not fixed: the operator must refound
  from the newest plan, and that must survive somewhere.
- **Both clocks stopped.** A node cannot know that it has slept. It overbooks nothing and ends nothing early, but until
  a peer answers it states expiries that may already have passed.

## The long runs

| Commit | Seeds | Failed | Of those |
| --- | --- | --- | --- |
| 350b371 | 65,686, then stopped | 5 | Bugs 13 and 14, two rollbacks that are now assumed away, and the checker's timing of a suspension. |
| 42afe33 | 100,000 | 3 | Bug 16, and two stewards that had lost a majority without the harness's operator seeing it. All three pass with the fixes. |
| a30aea9 | 30,000 more | 2 | The harness let a plan change take away a rolled-back node's backups, and then waited for it to notice. |
| 1d67309 | 10,000 more | 1 | Bug 17. The first 6,000 of them, that one included, pass with the fix. |
| 7ac18fb to 136e4d8 | 76,817, over several commits | 2 | The second half of bug 18, and bug 20. |
| The same, with tiny limits | 104,638, nearly half with the narrower mix | 2 | Bugs 19 and 21. |
| 5d66cd5 | 117,300 | 2 | Bugs 21 and 22. |
| 967a20a | 87,877 | 2 | Bugs 21 and 23. |
| 507dec7 to 86e941d, focused, a third with tiny limits | 180,000 | 6 | Bug 24 twice, bug 25 twice, bug 26, and the rollback to old members. |
| 1f44336, about half with tiny limits | 130,000 | 1 | Bug 27. |
| f4c791f, the same | 8,222 | 0 | |
| a573100, the same core, ordinary limits | 60,000 from 7,100,000,000 | 0 | |

The 100,000 took 19 minutes on ten cores: 1.8 billion steps, 15.4 million admits, 19.9 million transfers, 14,048 reclaims,
116,249 fences, 172,814 replicas replaced and 1.8 million faults. Only the last long run has been free of failures. A real bug
turned up about once in 50,000 seeds, and lately once in 130,000, so more seeds would probably find more.

## Where the later bugs came from

Fresh seeds of the ordinary mix found bugs 20, 22, 23 and the second half of 18. The first half, and 19 and 21, came from builds with a narrower mix: one with mostly freezes, and one with the tiny limits and only crashes, lost
disks, cuts and plan changes, every 100 to 400 ms. Two faults of the reclaim stopwatch were found [outside](audit.md#closing-gaps). The checker had no rule for either, since a slow stopwatch only costs
time and the wall clock covers for a fast one. It now has one for the fast: the old bug, planted, fails 8 seeds of 300.

## Finding them sooner

A seed takes about 90 ms. Checking is a quarter of that and the rest is the nodes' own code, with a flat profile, so we aimed the faults and left the speed. Half of the seeds now keep to one family (lost disks, clocks or members), strike
several times as often and run half as long. Two plots were added, for lives that backups miss and for freezes under a wrong clock. On the core of 791aa89:

| | The old mix | The new mix and excuse |
| --- | --- | --- |
| Seeds | 20,000 | 8,000 |
| Bug 21 | 0 | 3 |
| Bug 25 | 0 | 62 |

The three were named by their violation and message, and not traced. A seed does not survive a change to the code, so each bug is pinned by a script or a unit test, not by its seed.

## Wrong guesses

- Most of the first 148 failures in 200 seeds were ours. Resuming a paused machine could set the world's time back.
  The rest demanded that one edge reserve a whole link in one request, which tests the policy and not for leaks. The check
  now has each edge reserve the slack that it holds, and accounts for every kilobit as live or in the pool.
- The leak check once failed over the last 7 kbps of 250 Mbps. It asked for them every 50 ms, the edge handed them back after 38, and a return now waits 50 ms to be committed, so they were never
  seen in the pool. Nothing was stranded. It now stops asking when a return is all that it waits for; what it demands is unchanged.
- To make an operator's attestation true, the harness wiped disks before it refounded a steward. That broke the other
  stewards, whose rescue broke the first again.
- We expected encoding and the event queue to dominate a full-size run. The queue is 3% of it. The profile is flat and
  mostly cache misses in the 400 tables, so we left it.

## What it does not cover

The daemon, the transport and the log files, which it replaces. Runs of more than a few minutes, so drift is covered by a
unit test alone. Peers that lie, except that one forged message must not cause a panic.
