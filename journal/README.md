# Journal

Each entry records one decision as it was made: the problem, the options, their numbers and the wrong guesses. Its present tense means that time, and [the manual](../README.md#documents) says what holds today.

## The twenty decisions behind today's design

Start with these. They build on one idea, which [the architecture](../docs/internals/architecture.md) describes: each edge holds a part of every link that it uses, its quota, and decides alone.
The [glossary](../docs/reference/glossary.md) explains the other words.

1. [One rule for counting quota](one-rule-for-counting.md). Every amount that an edge may spend is recorded in a steward's books with a deadline, and only one function can raise it and one can lower it.
2. [Slack goes where it prevents most false rejects](ladders.md). A link's free capacity goes to the edges where it prevents the most false rejects, judged by the demand that each reports.
3. [A toll on full links](full-links.md). On an overloaded link every edge turns requests away with the odds that one central counter would give, which is fair and needs few messages.
4. [Classes: each limit is one more link](classes.md). A class's limit on a link is shared out like one more link, so it holds across all edges while each decides alone.
5. [Steward machines](steward-machines.md). A large cluster keeps its books on machines that serve no callers, since leading a busy steward slowed an edge's answers.
6. [One state machine a process, and a log that compacts itself](one-state-machine.md). A node is one single-threaded state machine, which the daemon and the simulator both run.
7. [Our own log, against pebble's framing and embedded stores](log-against-store.md). An edge keeps its reservations in memory and in a log of our own, since the embedded stores that we tried missed the 5 ms.
8. [Nothing may stall an admit](slices.md). Long work is counted and done in short slices, so that no request waits behind it.
9. [A revision that requests can name](revisions.md). Every reservation has a revision that a request can name, so that a late or repeated request does not undo a newer one.
10. [Continue or break](continue-or-break.md). Before it answers anything, a starting edge either shows that its log is complete, or takes the best whole copy and has its old quota put out of use.
11. [The register at an edge's home](the-register.md). One steward numbers an edge's starts and lists its backups, so one place knows which start is the latest and who may hold a copy.
12. [Binding a disk to its machine](binding-a-disk.md). A node's folder records which machine, disk and files it is on, so that a copy of it is not mistaken for the original.
13. [Whole copies, and who may hold one](whole-copies.md). A backup keeps its old copy of an edge's log until the new one is whole and synced.
14. [Who gets the room after a break](room-after-a-break.md). A restored reservation takes new quota only when somebody asks for it, and the most important class goes first, on whichever edge it is.
15. [Only stopwatches free capacity](only-stopwatches-free-capacity.md). Capacity is freed only by time that a monotonic clock has counted, so wrong wall clocks cannot end a reservation early.
16. [The cluster knows its outages](outages.md). The cluster keeps the network's inventory and its outages, and works out the paths around them by itself.
17. [Signed plans](signed-plans.md). An admin signs each change of the topology or the tokens, and a node checks that signature instead of trusting whoever sent it.
18. [A schema that can grow](schema.md). Nodes send and store protobuf that is encoded from tags on the Go structs, so a cluster can be upgraded one node at a time.
19. [One HTTP/2 server, and limits that cannot lock anyone out](one-http2-server.md). One HTTP/2 server of our own serves both gRPC and JSON on the API's port.
20. [One invariant, checked at its cause](one-invariant.md). The simulator checks that all that an edge has admitted, or could admit, is covered by the stewards' books, so a bug shows before any link is overbooked.

## Every entry

The sections below list every entry by subject. The [bug stories](bugs/README.md) have an index of their own, and [experiments](../experiments/README.md) has the code of the designs that lost.
An entry that is **superseded** describes a design that is gone. One that is **partly superseded** also explains something that is still in use.

### Recovery

- [A standby](standby.md)
- [Checking the standby](checking-the-standby.md)
- [Where a paired answer waits](where-a-paired-answer-waits.md)
- [Going on alone](going-on-alone.md)
- [Models for deciding alone](models-for-deciding-alone.md)
- [A short horizon](a-short-horizon.md)
- [When is a node's data safe elsewhere?](safe-elsewhere.md)
- [One journal for each node](one-journal.md)
- [Two syncs again](two-syncs-again.md): **partly superseded** by [One journal for each node](one-journal.md)
- [Dated Reserves](dated-reserves.md)
- [Continue or break](continue-or-break.md)
- [Renewing in part after a break](renewing-in-part.md): **partly superseded** by [Who gets the room after a break](room-after-a-break.md)
- [Who gets the room after a break](room-after-a-break.md)
- [The register at an edge's home](the-register.md)
- [Whole copies, and who may hold one](whole-copies.md): **partly superseded** by [Copies that stay behind](copies-that-stay-behind.md)
- [Room for copies on a shared disk](room-for-copies.md)
- [Copies that stay behind](copies-that-stay-behind.md)
- [Telling a tail's admits from the log's](lasting-tombstones.md)
- [Binding a disk to its machine](binding-a-disk.md)
- [One sync on a trusted disk](one-sync.md): **partly superseded** by [Two syncs again](two-syncs-again.md)
- [Stating `trust_disk`, and names that exist by being typed](stating-trust.md)
- [Waiting in both histories: what was tried](waiting-in-both-histories.md)
- [What nobody can notice](what-nobody-can-notice.md)
- [What a node may believe about its machine](believing-the-machine.md): **partly superseded** by [Binding a disk to its machine](binding-a-disk.md)
- [What each outage costs](outage-costs.md): **partly superseded** by [Continue or break](continue-or-break.md)
- [When addresses change, and when one node has two processes](moved-machines.md): **partly superseded** by [The register at an edge's home](the-register.md)
- [Knowing that a data folder is a copy](data-folder-identity.md): **partly superseded** by [Binding a disk to its machine](binding-a-disk.md)
- [Whose word a restart needs](lost-disks.md): **partly superseded** by [Continue or break](continue-or-break.md)
- [One verdict for each start](recovery-verdict.md): **partly superseded** by [Continue or break](continue-or-break.md)
- [When an edge's history forks](ordered-histories.md): **superseded** by [The register at an edge's home](the-register.md)
- [Making doubt cheap to end](ending-doubt.md): **partly superseded** by [Continue or break](continue-or-break.md)
- [A power loss with nobody awake](surviving-doubt.md): **partly superseded** by [Continue or break](continue-or-break.md)
- [What outlasts a copy](endings.md): **superseded** by [Continue or break](continue-or-break.md)

### Stewards and their books

- [One rule for counting quota](one-rule-for-counting.md)
- [Steward machines](steward-machines.md)
- [Placing links on stewards](placement.md)
- [Spreading a regional steward over the regions](spread-stewards.md)
- [Edge and steward exchange no bare acknowledgements](no-acknowledgements.md)
- [Reports and statements in pages](paged-exchanges.md)
- [A refill at its floor](refills.md)
- [Slow disks, seats, and the end of pacing](who-leads.md)
- [Who knows that a leader cannot reach its edges](edges-bear-witness.md)
- [Elections that did not end](elections-that-did-not-end.md)
- [Election timers](replica-elections.md): **partly superseded** by [Elections that did not end](elections-that-did-not-end.md)
- [A replica judges its own disk](a-replica-judges-its-own-disk.md)
- [What the replicas need, and what they could do without](what-the-replicas-need.md)
- [What a Raft replica must learn after a restart](replica-survey.md)
- [Restarts and clones of a steward's members](cloned-members.md)
- [One cloned or restored member, in a steward of any size](small-stewards.md)
- [How a steward that has forgotten is found out](forgetful-stewards.md)
- [Only one machine of a node founds a refounded steward](founding-once.md): **partly superseded** by [What the replicas need, and what they could do without](what-the-replicas-need.md)
- [A planned move puts its replicas on trial](planned-moves.md): **partly superseded** by [A replica judges its own disk](a-replica-judges-its-own-disk.md)
- [Three rebooted members on trusted disks](trusted-replicas.md): **superseded** by [A replica judges its own disk](a-replica-judges-its-own-disk.md)
- [A leader's load, and why a busy steward has two levels](leaders-load.md): **partly superseded** by [Steward machines](steward-machines.md)

### Sharing links

- [The sharing policy, as of 0.7.0](the-sharing-policy.md)
- [False rejects through the fixes of 0.8.0](false-rejects-in-0.8.0.md)
- [Slack goes where it prevents most false rejects](ladders.md)
- [Slack in whole request sizes](whole-sizes.md)
- [Making the one retry succeed](retries.md)
- [A toll on full links](full-links.md)
- [Thin links that are asked for more than they have](thin-links.md)
- [False rejects on maps like real ones](real-maps.md)
- [What is left to deal](what-is-left-to-deal.md)
- [Fewer asks cost false rejects](fewer-asks.md)
- [Placing links by their expected load gains nothing](placing-links-by-load.md)
- [Cover against surges and elections](cover.md)
- [Bursts and mass releases](sudden-changes.md)
- [Behind a slow steward](slow-stewards.md)
- [Starting without waiting for timers](cold-start.md)
- [False rejects while edges are dead](dead-edges.md)
- [What a dark region freezes](dark-regions.md)
- [Four limits that nobody had tried to lift](four-limits-of-escrow.md)
- [Rivals, and keeping them honest](rivals.md)

### Reservations and callers

- [A revision that requests can name](revisions.md)
- [One call that states what is wanted](ensure.md)
- [Three clients with one set of rules](clients.md)
- [A reason on every error](error-reasons.md)
- [Hints bid for slack](hints.md)
- [A selective wait](a-selective-wait.md)
- [Starting low](starting-low.md)
- [Groups without pointers](groups.md)
- [Classes: each limit is one more link](classes.md)
- [Fibre cuts](fibre-cuts.md)
- [Lesser classes give way at renewal](giving-way.md)
- [A reservation follows its path](following-paths.md)
- [Atomic batches](atomic-batches.md)
- [No silent gaps](no-silent-gaps.md)
- [An hour of events](events-on-disk.md): **partly superseded** by [No silent gaps](no-silent-gaps.md)
- [Events without a second sync](events.md): **partly superseded** by [An hour of events](events-on-disk.md)
- [Many sessions on one client](many-sessions.md)
- [Plain calls that share a batch](shared-calls.md)

### Tenants, and other systems

- [A fleet's first directory](first-directory.md)
- [Rx acts on the edge's record](rx-acts-on-the-edges-record.md)
- [What a stolen key keeps](what-a-stolen-key-keeps.md)
- [Four caveats of tenants](tenants-caveats.md)
- [A target that cannot be made to sync](unsynced-targets.md)
- [Tenants and limits in the edge](tenants.md)
- [Sharing an edge's API among tenants](fair-api.md)
- [One address for every edge](gateway.md)
- [Diameter Rx](diameter-rx.md)
- [Kamailio asks through a shadow call](a-shadow-call-for-kamailio.md)
- [A note on Release](a-note-on-release.md)
- [Asking the Rx peer about a doubtful call](asking-the-rx-peer.md)
- [Exporting events](exporting.md): **partly superseded** by [What a NATS stream must be](what-a-stream-must-be.md)
- [What a NATS stream must be](what-a-stream-must-be.md): **partly superseded** by [Sending events ahead](sending-ahead.md)
- [Sending events ahead to a NATS stream](sending-ahead.md)
- [A notice for every lost tail](a-notice-for-every-tail.md)
- [A role for exports](a-role-for-exports.md)
- [The Debian package, and discovery](package.md)

### Inside an edge

- [One state machine a process, and a log that compacts itself](one-state-machine.md)
- [A routine step passes over the other parts](routine-steps.md)
- [Two roles](two-roles.md)
- [The reservation table](reservation-table.md)
- [The bytes of a reservation](bytes-of-a-reservation.md)
- [Our own log, against pebble's framing and embedded stores](log-against-store.md)
- [Compacting the log without a sync of its own](compaction.md)
- [Holding no more than a restart can](memory-budget.md)
- [Nothing may stall an admit](slices.md)
- [Readers must not stall admits](readers.md)
- [Driving the node on one core](one-core-scheduling.md)
- [Chasing the tail on one busy core](busy-core.md)
- [An edge's own path, beside a bare server](one-wake-up.md)
- [Copies that wake nobody](copies-wake-nobody.md)
- [One processor, until an edge needs more](one-processor.md)
- [The size of the core](the-size-of-the-core.md)
- [Giving the edge's parts types of their own](parts-of-the-edge.md): **partly superseded** by [Continue or break](continue-or-break.md)

### Time

- [Only stopwatches free capacity](only-stopwatches-free-capacity.md)
- [Time: a lower bound, and whether to trust it](time.md)
- [A clock that nothing slews](slewed-clocks.md)
- [Living with a wrong clock](wrong-clocks.md): **partly superseded** by [Only stopwatches free capacity](only-stopwatches-free-capacity.md)

### Ports and connections

- [One HTTP/2 server, and limits that cannot lock anyone out](one-http2-server.md)
- [Which of the API's plumbing earns its place](plumbing.md)
- [Is our own HTTP/2 server still worth having?](grpc-go-again.md)
- [Every way in, and crowds at the door](crowds-at-the-door.md)
- [A second reading of the gRPC server](grpc-review.md)
- [Rereading the API port](port-review.md)
- [Winning back the stream after the hand-written codec went](stream-garbage.md)
- [Why JSON was slow, and shedding a flood of it](json.md)
- [How nodes talk: plain frames over TLS](peer-transport.md)
- [Names and addresses](names-and-addresses.md)
- [Following the leader of a pair](following-the-leader.md)
- [Why faults doubled the connections, and why 900 calls failed](searches.md)
- [Stream, unary and JSON on one core, and shedding load](transports.md): **partly superseded** by [Why JSON was slow, and shedding a flood of it](json.md)
- [One port for gRPC and JSON](one-port.md): **partly superseded** by [One HTTP/2 server, and limits that cannot lock anyone out](one-http2-server.md)

### Topologies, formats and upgrades

- [The refused work](the-refused-work.md)
- [A schema that can grow](schema.md)
- [One migration](migration.md)
- [Seven is the lowest version that runs](lowest-version.md)
- [Sending changes of the plan](plan-changes.md)
- [Reading topologies and traces](input-files.md)
- [Reading a large topology cheaply](large-topologies.md)
- [Memory and disk of `check`, `init` and `list`](command-memory.md)
- [The commands at 10,000 edges and 1.5 million reservations](commands-at-scale.md)
- [Routes from an inventory, and rehearsing a change](inventories.md)
- [A trial mode](a-trial-mode.md)
- [Refused ids, for the planner](refused-ids.md)
- [The cluster knows its outages](outages.md)
- [Room for a silent edge's detour](a-silent-edges-detour.md)
- [Outlooks: turns after a cut, and room ahead of a planned one](outlooks.md)
- [Renaming, removing and forgetting links](renaming-links.md)

### Operators and credentials

- [Status that names the remedy](telling-the-operator.md)
- [Whole paths for tenants, true retry advice, and what is stranded](what-operators-are-told.md)
- [Showing an edge that admits nothing](what-an-operator-says.md)
- [What an operator's call may cost](bounded-status.md)
- [Seeing and changing the cluster from any edge](seeing-the-cluster.md): **partly superseded** by [What an operator's call may cost](bounded-status.md)
- [Every order names its basis](orders-name-their-basis.md)
- [Repairs that need nothing broken, and advice that is true](repairs-and-advice.md)
- [Six wrong answers to operators](wrong-answers-to-operators.md)
- [Credentials for clients and operators](credentials.md)
- [An edge's key is not the cluster](an-edges-key.md)
- [Signed plans](signed-plans.md)
- [Replacing the CA, revoking a key, and a lost folder](replacing-keys.md)
- [Renewed certificates travel over the peer connections](renewing-over-peers.md)
- [A cluster's folder from a backup signs bad certificates](a-stale-folder-signs.md): **partly superseded** by [Six wrong answers to operators](wrong-answers-to-operators.md)
- [Trying the manual from a fresh clone](first-use.md)
- [What a second user found](second-use.md)
- [Where the manual disagreed with itself](where-the-manual-disagreed.md)
- [Contradictions in the manual](contradictions-in-the-manual.md)
- [Fine print, as of 0.7.0](fine-print.md)

### Models, checkers and audits

- [Three tests that failed once frames left before their answers](second-reading-of-the-tails-tests.md)
- [Modelling continue or break](continue-or-break-models.md)
- [Making the model small enough to check](model.md)
- [A model of the counting rule](counting-model.md)
- [Modelling the founding](modelling-the-founding.md)
- [The simulator: what to check, how hard to hit, and what it found](simulator.md)
- [What chaos covers, as of 0.7.0](what-chaos-covers.md)
- [One invariant, checked at its cause](one-invariant.md)
- [Checking a recovery that continues or breaks](checking-continue-or-break.md)
- [Finding the faults of refounding sooner](finding-refounding-faults.md)
- [A check written from outside](audit.md)
- [Auditing starts, clones and the new traffic from outside](auditing-recovery.md): **partly superseded** by [Continue or break](continue-or-break.md)
- [The audit of the release with steward machines](audit-with-steward-machines.md)
- [A second reading of the audit](second-reading-of-the-audit.md)
- [A second reading of the replaced cases](second-reading-of-the-cases.md)
- [A second reading of the checkers](second-reading-of-the-checkers.md)
- [The checks that had been weakened](the-weakened-checks.md)
- [A second reading of routine steps, and of the planted bugs](second-reading-of-routine-steps.md)
- [A second reading of the rebuild's tests](second-reading-of-the-rebuild.md)
- [A second reading of the front door's tests](second-reading-of-the-front-door.md)
- [The audit of continue or break](audit-of-continue-or-break.md)
- [The audit of the front door](audit-of-the-front-door.md)
- [Auditing calls, pieces and groups that never renew](audit-of-calls-and-groups.md)
- [The cases on real processes, after the rebuild of recovery](the-cases-after-the-rebuild.md)
- [Tests that failed by chance](flaky-tests.md)
- [Limits and bugs](limits-and-bugs.md)
- [What became of the 81 known issues](fate-of-the-known-issues.md)
- [What became of the limits that the fifth release admitted](state-of-the-admitted-limits.md): **superseded** by [What became of the 81 known issues](fate-of-the-known-issues.md)
- [Attacking the recovery rules in Spin](recovery-model.md): **partly superseded** by [Modelling continue or break](continue-or-break-models.md)
- [A checker that is not told what was lost](checking-incarnations.md): **partly superseded** by [Checking a recovery that continues or breaks](checking-continue-or-break.md)
- [Checking the copies at every step](checking-the-copies.md): **partly superseded** by [Checking a recovery that continues or breaks](checking-continue-or-break.md)
- [Checks that the dead minute had emptied](audit-of-the-dead-minute.md): **partly superseded** by [Continue or break](continue-or-break.md) and [Dated Reserves](dated-reserves.md)

### Failed chaos seeds

- [The seeds that failed once in thousands](rare-seeds.md)
- [The failures of the chaos sweep, since the rebuild](the-sweep-of-the-front-door.md)
- [A check-in within a run gave back what had been returned](a-check-in-within-a-run.md)
- [A move that becomes a clone](a-move-that-becomes-a-clone.md)
- [A trial that a power cut erased](a-trial-that-a-power-cut-erased.md)
- [A move while three members shrink to two](moves-while-shrinking.md)
- [Which link a name in an answer means](reading-link-names.md)
- [Chaos took a cluster to be in order while a node was still stopping](stops-that-outlast-the-faults.md)
- [Three seeds that read as altered](three-altered-seeds.md)
- [What an edge has not heard](what-an-edge-has-not-heard.md)
- [What fresh seeds found once the fixes were together](sweeping-the-fixes.md)
- [Fresh seeds after the checks of the copies](sweep-after-the-second-fixes.md)
- [The last sweep of chaos seeds](the-last-sweep.md)
- [The last check of 0.8.0](the-last-check-of-0.8.0.md)
- [The first check of 0.9.0](the-first-check-of-0.9.0.md)
- [The second check of 0.9.0](the-second-check-of-0.9.0.md)
- [The third check of 0.9.0](the-third-check-of-0.9.0.md)
- [The features of 0.9.0 together, judged by what callers saw](the-new-features-together.md)
- [The sweep of 0.8.0: failures other than `stuck`](wrong-answers-in-the-sweep-of-0.8.0.md)
- [A fence that lapses first is no cover](a-fence-that-lapses-first.md): **superseded** by [Continue or break](continue-or-break.md)
- [The checker asked a merge to undo a Release](checker-lost-modify-of-a-released-id.md): **superseded** by [Checking a recovery that continues or breaks](checking-continue-or-break.md)

### Benchmarks

- [What the rebuild costs](what-the-rebuild-costs.md)
- [One core, beside its floor](beside-the-floor.md)
- [The doors, tenants and recovery, timed on a quiet machine](doors-on-a-quiet-machine.md)
- [What the first fixes after 0.7.0 cost](what-the-first-fixes-cost.md)
- [What the second fixes cost](what-the-second-fixes-cost.md)
- [What all the fixes of 0.8.0 cost](what-0.8.0-costs.md)
- [Making scenarios that stay full at any size](scenarios.md)
- [Pacing the load, and judging it quickly](load-generator.md)
- [Faults for a local cluster, and none for production](local-cluster.md)
- [Faults on separate machines, and a tail that can be explained](parts.md)
- [Judging overbooking from many clocks](clock-error.md)
- [What a load generator does after "quota on its way"](judging-retries.md)
- [Judging waits, groups, classes, options and fibre cuts from the clients' side](judging-waits-and-features.md)

### Measurements of earlier releases

- [The figures, as published with 36f29d99](figures-at-36f29d99.md)
- [What the fixes cost one edge](what-the-fixes-cost-an-edge.md)
- [What the fixes to the policy cost](policy-fixes-measured.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The release on separate machines](the-release-on-separate-machines.md)
- [400 edges beside steward machines, and the 1,000 that were not run](fleet-with-steward-machines.md)
- [One edge on one core, against the release f8b4096](edge-against-f8b4096.md)
- [What breaks first at 10,000 edges](ten-thousand-edges.md)
- [400 and 1,000 machines, beside 14e712e](fleet-runs.md)
- [A fleet's figures, as published with 14e712e](fleet-at-14e712e.md)
- [One edge on one core, at the release 14e712e](edge-at-14e712e.md)
- [False rejects at 14e712e](false-rejects-at-14e712e.md)
- [Restarts and failovers on real machines](restart.md)
- [The busiest node](busiest-node.md)
- [Evidence for a fleet, from one machine](scale.md)
- [The baseline: commit 666b45e](baseline.md)

## Bug stories

Each bug has a story of how it was found, its cause and its fix. [Their index](bugs/README.md) lists them by subject.
