# Seeing and changing the cluster from any edge

**Problem.** No node knows the whole cluster, and `status` is wanted most when nodes are dead.

Asking every edge is exact, but opens 1,000 connections from one node and says nothing of what a dead edge holds. Stewards' leaders already know every holder,
so the asked edge gathers from them, and edges' counts of rejects ride on horizon renewals. The price is figures up to 10 s old. The first real run showed it:
the cluster said 1 reject while one edge said 15. The output now says "as last reported", and `status EDGE` asks the edge itself.

A leader is sought in widening circles (the last known, this node's hint, the founders, eight sharers, eight of anyone), each opened when the last has failed or
after 150 ms. On six real processes, `status` took 0.06 s with one paused, and 0.4 s with three killed and two stewards leaderless.

**A refresh is not free.** The guess was that a one-second cache made the page harmless. At 1,000 edges one refresh cost the serving edge about 24 ms of CPU
(`BenchmarkRefresh` in internal/operator, on a busy machine: 12.6 decoding, 3.8 merging, 7.5 for JSON). Every second, that is 2.4% of a one-core edge's time, enough to
reach its p99. The page now refreshes every 5 ms an edge, so 5 s at 1,000. Chromium spent about 45 ms on each such refresh.

**Changes.** The command reads the plan, derives the next, and proposes it as a compare-and-swap. After a lost race or an unknown outcome it reads and derives again:
no difference means done, the same difference is proposed again, and any other stops. That one loop makes `apply`, `retire` and `refound` safe to interrupt, repeat and race.
The checks that need other nodes' word (a retiring edge holds nothing; a steward to be refounded has no leader) run on the node that commits, not in the command.
Two operators refounding the steward that orders changes have nobody to order them, so both are sent to the first node that has the newest plan.

**Found by using it.** `link` mentioned frozen quota only when under 5% was free, so it passed over a link that was 93% frozen; it now always says. `refound` asked for the
attestation and only then, after 11 s, failed because the ordering steward was lost too; it now says so first.

**A bug that the race test caught.** The committing node polled for its plan, and took a later version for a lost race. When the next change landed between two polls,
a change that had been made was reported as not made: in 25 rounds of six racing applies, 75 versions were committed and 69 reported. It now commits one change
at a time, and the same trial gave 73 and 73. Across a change of leader the outcome can still be unknown, so the message says "came first, or has replaced this one".
