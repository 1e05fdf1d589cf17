# A steward that was refounded on edges fenced only their own links

**Found by** chaos with tiny limits, at seed 133 of 8ad7d5a, as `early-reclaim`. Later commits shifted the seeds and hid it.
A fresh sweep with those limits then showed it in 11 of 3,000 seeds, of which the suite runs 150.

**How it showed.** The first entry of a refounded steward had fences on one link and none on two others, where an edge had live
reservations. Their whole capacity was free to be granted again.

**Cause.** From a plan of 4 MB on (near 2,000 edges), an edge of a network with steward machines keeps only an outline in memory. That leaves out who
shares the links which the edge does not use. If no steward machine runs, `refound` picks edges as founders. Their leader took the outline for the plan, and so awaited nobody on those
links. A node that already had a replica kept the whole plan, but nothing fetched it for a node that gained its first. A stand-in for a dead steward machine is in the same position.
Both came with 731dffd. The release refuses to refound on edges while the topology names steward machines, so it does not have this bug.

**Fix.** An edge with a replica and an outline reads the rest from its log. Until it has, it is unready to lead, its leader adopts no plan and so serves nobody, and its probe waits before it calls
witnesses, whom it would have drawn from the same short lists. Those are the only two places where a replica's safety rests on the sharers.

**Test.** `TestAStewardThatIsRefoundedOnEdgesWithOutlinesFencesEveryLink`, with the shipped limits and a padded plan. Without the fix it ends in `early-reclaim`. The bug is also planted.
The probe's wait has no test of its own.

**Cost.** Such an edge decodes the whole plan in one long step, and keeps it in memory until the first version after its last replica has gone.

**Wrong guesses.** The trace has two refoundings in two seconds and an order to end a fence, so I first read how an edge carries its claims from one generation to the next.
The edge had not yet said a word to the new steward. Decoding the Raft entry from the trace showed the empty lists at once. I also took it for a bug of the release, until the test was run there.

**Not chosen.** Sending each refounding as a whole plan would mend the founders, but not a stand-in, nor a founder that restarts before it has a log.
Fencing every edge on every link needs no sharers, but makes each link wait for the whole fleet.
