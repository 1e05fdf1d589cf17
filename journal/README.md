# Journal

The journal says why Headroom is built as it is. Each entry records one decision as it was made: the problem, the options, their numbers and the wrong guesses. An entry's present tense means the time when it was written, so go by [the manual](../docs/README.md) for what holds today.

## The twenty decisions behind today's design

They all build on one idea. Each **edge** holds a part of every link that it uses, its **quota**, and admits reservations from that without asking anybody. A **steward**, which is a Raft group, keeps the books of some links and moves quota between the edges. [How Headroom works](../docs/concepts/how-it-works.md) shows that with an example.

**Sharing a link**

1. [One rule for counting quota](one-rule-for-counting.md). Everything that an edge may spend is in a steward's books with a deadline, and only two functions can change such an amount, so no feature can overbook a link by counting in its own way.
2. [Slack goes where it prevents most false rejects](ladders.md). Each edge reports its demand, and the steward gives a link's free capacity to the edges that would otherwise turn away the most requests.
3. [A toll on full links](full-links.md). When a link is asked for more than it has, every edge turns requests away at random, with the odds that one central counter would give, which is fair and needs few messages.
4. [Classes: each limit is one more link](classes.md). A limit such as "television may take 90%" is shared out as quota just as a link is, so it holds across all edges while each decides alone.
5. [Steward machines](steward-machines.md). A large cluster keeps its books on machines that serve no callers, because an edge that also led a busy steward answered ten times too slowly.

**Answering quickly**

6. [One state machine a process](one-state-machine.md). All of a node's logic is one single-threaded state machine with no sockets, files or clocks, so the simulator runs the same code as production.
7. [Our own log](log-against-store.md). An edge keeps its reservations in memory and appends each change to a log, because the embedded databases that we tried could not answer within 5 ms.
8. [One journal for each node](one-journal.md). A node's own log, its Raft logs and its copies of other edges' logs are all saved through one file, so they share their disk syncs instead of queueing for them.
9. [Nothing may stall an admit](slices.md). Work that grows with the number of reservations, such as moving them after a fibre cut, is done in slices of a fraction of a millisecond between requests.
10. [One call that states what is wanted](ensure.md). A caller keeps repeating the terms that it wants, with a sequence number, so that renewals, changes, retries and an edge's lost disk all need the same single call.

**Surviving faults**

11. [Continue or break](continue-or-break.md). A starting edge either proves that its log is complete, or goes on from the best whole copy while its old quota is kept out of use, and it never merges two logs.
12. [The register at an edge's home](the-register.md). One steward numbers each start of an edge and lists its backups, so there is one place that knows which start is the latest and who may have a copy of the log.
13. [Binding a disk to its machine](binding-a-disk.md). A node's folder records which machine, disk and files it is on, so that a copy or an old snapshot does not spend the original's quota a second time.
14. [Who gets the room after a break](room-after-a-break.md). After a lost disk, a restored reservation takes new quota only when its caller renews it, and the most important class goes first, on whichever edge it is.
15. [A standby](standby.md). An edge may have a second machine that saves every change before the answer leaves, because only a copy that the edge waits for can take over without losing anything.
16. [Only stopwatches free capacity](only-stopwatches-free-capacity.md). Bandwidth is freed only after a monotonic clock has counted the time, so wrong wall clocks cannot end a reservation early.

**Changing a cluster, and checking it**

17. [The cluster knows its outages](outages.md). The cluster keeps a description of the physical network and of what is down, and works out the paths around a cut by itself.
18. [Signed plans](signed-plans.md). An admin signs each change of the topology or the tokens, and every node checks that signature, so a key that is stolen from a street cabinet cannot change them.
19. [A schema that can grow](schema.md). Nodes send and store protobuf, and use a new field only once the whole cluster has been upgraded, so that you can upgrade one node at a time.
20. [One invariant, checked at its cause](one-invariant.md). The simulator checks that whatever an edge has admitted, or could admit, is covered by the stewards' books, so a bug shows long before any link is overbooked.

## Reading older entries

The entries use the [glossary's](../docs/reference/glossary.md) words and [the code's](../docs/internals/architecture.md#the-codes-words). These are the ones that you will meet first, and those that have since been renamed:

| An entry says | It means |
| --- | --- |
| break | An unclean recovery: a start that cannot prove its log complete. |
| tail | The unreplicated writes that such a start loses. In an entry about speed, the slowest answers. |
| in doubt | The state of an edge after such a start, in the recovery that is gone. |
| put back | Restored from a snapshot. |
| dark | Switched off, or not heard from. |
| plan | The topology, in the form that nodes keep. |
| ladder, cover | What `internal/core/policy` now calls a utility curve, and a buffer. |
| survey | What `internal/core/replica` now calls the recovery probe. |
| Arbiter | The steward `core-s1`, which puts changes of the topology in order. |

Entries name the first releases by their commits: 7ac18fb, 791aa89, 14e712e, f8b4096, cadb773 and 36f29d99, in that order. 0.7.0 is f3e7481d, and 0.8.0 is 6ead4b46.

### Mechanisms that are gone

Many entries mention these in passing. None is in today's code.

| Gone | What replaced it |
| --- | --- |
| Merging backups' copies into an edge that is already serving, with its stamps and endings | [A start takes one whole log](continue-or-break.md). |
| Asking a shifting set of stewards and backups whether a log is current | [The edge asks its home](the-register.md). |
| Admitting no new id at all for a minute after a lost disk, or *the dead minute* | [A request shows its date](dated-reserves.md). |
| Relays in front of a busy steward's leader, and pacing that leader | [Steward machines](steward-machines.md). |
| grpc-go's and net/http's servers on the API port | [One HTTP/2 server of our own](one-http2-server.md), and [fasthttp](json.md) for HTTP/1. |
| CBOR in the messages between nodes | [Protobuf](schema.md). |
| Running at feature version 5 or 6 | [Older folders run at version 7](lowest-version.md). |

## Every entry

The sections below list every entry by subject. An entry that is **superseded** describes a design that is gone. One that is **partly superseded** also explains something that is still in use, and its line says what has changed.
The [bug stories](bugs/README.md) have an index of their own, and [experiments](../experiments/README.md) has the code of the designs that lost.

### Recovery

- [A standby](standby.md). A second machine that keeps an edge's log in step, and takes over.
- [Checking the standby](checking-the-standby.md). How a pair is modelled and checked, and what that found.
- [A name is not a machine](a-name-is-not-a-machine.md). How a replaced machine is told from its successor, and ended.
- [Holding a break up beside a twin](holding-a-break-up.md). Why the whole log is used first, whichever of two machines is to stay.
- [Where a paired answer waits](where-a-paired-answer-waits.md). Why an edge with a standby answers more slowly.
- [Going on alone](going-on-alone.md). An edge that reboots while it is cut off goes on admitting. **Partly superseded** by the next entry.
- [Asking all who may know](asking-all-who-may-know.md). Every start asks the backups and the other half, and no log is erased before a whole one has replaced it.
- [Trying the starts](trying-starts.md). A second model attacked those fixes, and read the tests that they changed.
- [Models for deciding alone](models-for-deciding-alone.md). The models that settled the rules for going on alone, and for `short_ttl`.
- [A short horizon](a-short-horizon.md). `short_ttl` frees most of a silent edge's quota in minutes.
- [An event lasts while any disk has it](events-on-any-disk.md). Readers borrow from peers, a standby keeps what has no room, and an edge keeps its own secret.
- [When is a node's data safe elsewhere?](safe-elsewhere.md) One answer to whether a node's disk may be thrown away.
- [One journal for each node](one-journal.md). All of a node's logs share one write-ahead file, and so one sync.
- [Two syncs again](two-syncs-again.md). Why a trusted disk syncs each write twice. **Partly superseded** by [One journal for each node](one-journal.md). From feature version 8 the journal makes both syncs, and `trust_sync` can drop one.
- [Dated Reserves](dated-reserves.md). How a request shows that it was made after its edge lost a disk.
- [Continue or break](continue-or-break.md). A start either proves its log complete, or takes one whole copy.
- [Renewing in part after a break](renewing-in-part.md). Restored reservations renew as far as they fit beside the fence. **Partly superseded** by [Who gets the room after a break](room-after-a-break.md). The rule stays, and the way of choosing who renews is gone.
- [Who gets the room after a break](room-after-a-break.md). After a lost disk, the most important class renews first, across all edges.
- [The register at an edge's home](the-register.md). One steward numbers an edge's starts and lists its backups.
- [Whole copies, and who may hold one](whole-copies.md). A backup keeps its old copy until the new one is whole. **Partly superseded** by [Copies that stay behind](copies-that-stay-behind.md). Its rules for silent backups and for disk space have changed.
- [Room for copies on a shared disk](room-for-copies.md). How an edge's log and other edges' copies share one disk.
- [Copies that stay behind](copies-that-stay-behind.md). What happens to a backup that is silent, replaced or short of space.
- [Telling a tail's admits from the log's](lasting-tombstones.md). Whether a reservation that is asked for again was lost, or had ended.
- [Binding a disk to its machine](binding-a-disk.md). How a node notices that its folder is a copy.
- [One sync on a trusted disk](one-sync.md). Writing each record twice under one sync. **Partly superseded** by [Two syncs again](two-syncs-again.md). One sync is no longer the default, and only a node that has no journal still writes the slots that it describes.
- [Stating `trust_disk`, and names that exist by being typed](stating-trust.md). Why an operator must say whether disks can be trusted.
- [Waiting in both histories: what was tried](waiting-in-both-histories.md). Refusing or waiting where a node cannot tell danger from safety.
- [What nobody can notice](what-nobody-can-notice.md). The faults that look harmless to every node that can be heard.
- [What a node may believe about its machine](believing-the-machine.md). Four wrong beliefs about disks, clocks and memory. **Partly superseded** by [Binding a disk to its machine](binding-a-disk.md). The way of identifying a disk has changed, and the rest stays.
- [What each outage costs](outage-costs.md). What each kind of outage cost in frozen capacity and false rejects. **Partly superseded** by [Continue or break](continue-or-break.md). The figures are for a recovery that is gone.
- [When addresses change, and when one node has two processes](moved-machines.md). Reaching nodes whose addresses have all changed, and telling a clone from its original. **Partly superseded** by [The register at an edge's home](the-register.md). Suggested addresses stay. An edge's home now decides which process is the latest.
- [Knowing that a data folder is a copy](data-folder-identity.md). The first way to notice a copied folder, by inode and birth time. **Partly superseded** by [Binding a disk to its machine](binding-a-disk.md). That check has since been extended.
- [Whose word a restart needs](lost-disks.md). Whom a restarting edge had to wait for. **Partly superseded** by [Continue or break](continue-or-break.md). An edge now asks its home steward.
- [One verdict for each start](recovery-verdict.md). A start must prove that its log is complete. **Partly superseded** by [Continue or break](continue-or-break.md). The proofs and the boot mark stay. Serving while in doubt is gone.
- [When an edge's history forks](ordered-histories.md). Merging two branches of an edge's history by a stamp on each reservation. **Superseded** by [The register at an edge's home](the-register.md). Logs are no longer merged.
- [Making doubt cheap to end](ending-doubt.md). Ending a fence without stopping the traffic. **Partly superseded** by [Continue or break](continue-or-break.md). `fence end` stays. The way in which it keeps restored reservations has changed.
- [A power loss with nobody awake](surviving-doubt.md). Keeping sessions alive through a power loss on an untrusted disk. **Partly superseded** by [Continue or break](continue-or-break.md). Keeping room for renewals stays, in a recovery that has been rebuilt.
- [What outlasts a copy](endings.md). Keeping a late copy of a log from reviving what had ended. **Superseded** by [Continue or break](continue-or-break.md). A late copy is no longer merged.

### Stewards and their books

- [One rule for counting quota](one-rule-for-counting.md). Every amount in a steward's books has a deadline, and only two functions change it.
- [Steward machines](steward-machines.md). Why a large cluster keeps its books on machines that serve no callers.
- [Placing links on stewards](placement.md). Which steward keeps which link.
- [Spreading a regional steward over the regions](spread-stewards.md). Why a region's steward has members outside that region.
- [Edge and steward exchange no bare acknowledgements](no-acknowledgements.md). How lost messages are repaired without acknowledging each.
- [Reports and statements in pages](paged-exchanges.md). Sending the state of 10,000 links without stalling either side.
- [A refill at its floor](refills.md). How long fetching quota takes, and why.
- [Slow disks, seats, and the end of pacing](who-leads.md). A leader with a slow disk hands over.
- [Who knows that a leader cannot reach its edges](edges-bear-witness.md). Edges tell a steward that they cannot reach its leader.
- [Elections that did not end](elections-that-did-not-end.md). Why one crash caused many elections at 20,000 links.
- [Election timers](replica-elections.md). Members stand for election in turns. **Partly superseded** by [Elections that did not end](elections-that-did-not-end.md). The turns stay, and a busy leader is no longer taken for a dead one.
- [A replica judges its own disk](a-replica-judges-its-own-disk.md). A rebooted member may believe a trusted disk.
- [What the replicas need, and what they could do without](what-the-replicas-need.md). An attempt to simplify the Raft layer, which mostly failed.
- [What a Raft replica must learn after a restart](replica-survey.md). A restarted member may have forgotten its votes, so it asks the others.
- [Restarts and clones of a steward's members](cloned-members.md). Keeping Raft safe when a member's machine is cloned.
- [One cloned or restored member, in a steward of any size](small-stewards.md). The same, for stewards of fewer than five members.
- [How a steward that has forgotten is found out](forgetful-stewards.md). Edges notice when most of a steward's members have gone back in time.
- [One plan for each generation of the Arbiter](one-plan-for-a-generation.md). Keeping two refoundings in one second from making two plans of one rank.
- [Only one machine of a node founds a refounded steward](founding-once.md). Keeping two machines of one node from founding a steward twice. **Partly superseded** by [What the replicas need, and what they could do without](what-the-replicas-need.md). Founding has since been made simpler.
- [A planned move puts its replicas on trial](planned-moves.md). What happens to a steward's member when its folder is copied to another machine. **Partly superseded** by [A replica judges its own disk](a-replica-judges-its-own-disk.md). The code now calls this setting a replica aside, and judges disks by newer rules.
- [Three rebooted members on trusted disks](trusted-replicas.md). Why trust in a disk was first denied to a steward's members. **Superseded** by [A replica judges its own disk](a-replica-judges-its-own-disk.md). That decision was reversed.
- [A leader's load, and why a busy steward has two levels](leaders-load.md). Where a busy leader's messages come from. **Partly superseded** by [Steward machines](steward-machines.md). The measurements stand, and the relays between edges and a leader are gone.

### Sharing links

- [The sharing policy, as of 0.7.0](the-sharing-policy.md). All the rules for sharing a link, in one place.
- [An edge's ordinary requests come first](ordinary-requests-first.md). One rule for steady demand, and the search that tests it.
- [False rejects through the fixes of 0.8.0](false-rejects-in-0.8.0.md). What each fix of that release did to false rejects.
- [Slack goes where it prevents most false rejects](ladders.md). Free capacity goes to the edges where it prevents most false rejects.
- [Slack in whole request sizes](whole-sizes.md). Quota is dealt in the sizes that callers ask for.
- [Making the one retry succeed](retries.md). Holding fetched quota until the rejected caller tries again.
- [A toll on full links](full-links.md). How edges share an overloaded link fairly.
- [Thin links that are asked for more than they have](thin-links.md). Why a small, overloaded link with many edges never fills.
- [False rejects on maps like real ones](real-maps.md). Tuning the policy for uneven traffic, with all the variants that lost.
- [What is left to deal](what-is-left-to-deal.md). How much better any way of sharing could be.
- [Fewer asks cost false rejects](fewer-asks.md). Sending fewer messages about quota was tried, and lost.
- [Placing links by their expected load gains nothing](placing-links-by-load.md). Balancing stewards by expected traffic was tried, and lost.
- [Cover against surges and elections](cover.md). Busy edges get spare quota against a surge or an election.
- [Bursts and mass releases](sudden-changes.md). Tracing a small regression in bursty traffic.
- [Behind a slow steward](slow-stewards.md). False rejects while a refill takes 310 ms.
- [Starting without waiting for timers](cold-start.md). Removing the pause after every edge has restarted.
- [False rejects while edges are dead](dead-edges.md). Why false rejects grow while some edges are dead.
- [What a dark region freezes](dark-regions.md). Limiting the unused quota that one region can take down with it.
- [Four limits that nobody had tried to lift](four-limits-of-escrow.md). Four things that edges which decide alone cannot do, and why.
- [Rivals, and keeping them honest](rivals.md). The other ways of sharing that the simulator compares us with.

### Reservations and callers

- [A revision that requests can name](revisions.md). Making late and repeated requests harmless.
- [One call that states what is wanted](ensure.md). `Ensure`, which admits, changes and renews.
- [What a session may release](what-is-a-sessions-own.md). It looks first, unless an answer has shown that the id is its own.
- [Trying the clients' fixes](trying-the-clients.md). A tester's six finds, and what a Python call costs now.
- [Three clients with one set of rules](clients.md). The sessions for Python, TypeScript and Go.
- [A reason on every error](error-reasons.md). Constants in place of matching on messages.
- [Hints bid for slack](hints.md). Fetching quota just before a request comes.
- [A selective wait](a-selective-wait.md). A default `wait` that skips links which are nearly full.
- [Starting low](starting-low.md). Admitting a stream at a low rate, and raising it a moment later.
- [Groups without pointers](groups.md). Counting shared streams cheaply.
- [Classes: each limit is one more link](classes.md). Keeping part of a link for important traffic, with no coordination.
- [Fibre cuts](fibre-cuts.md). How edges learn that a link is down. **Partly superseded** by [A reservation follows its path](following-paths.md). Moving reservations is no longer special to cuts.
- [Lesser classes give way at renewal](giving-way.md). Making room on a link by refusing renewals.
- [A surplus of refusals goes back](pardons.md). When a refused session may renew after all.
- [A reservation follows its path](following-paths.md). Cuts, repairs and reroutes are all one case.
- [Atomic batches](atomic-batches.md). Admitting several operations together, or none.
- [No silent gaps](no-silent-gaps.md). A reader always learns that it has missed events.
- [An hour of events](events-on-disk.md). Keeping older events in files of their own. **Partly superseded** by [No silent gaps](no-silent-gaps.md). The files stay, and the rules for keeping and copying them have changed.
- [Events without a second sync](events.md). The log's record of a change is its event. **Partly superseded** by [An hour of events](events-on-disk.md). That stays, and the limit of 100,000 events now applies only to renewals.
- [Many sessions on one client](many-sessions.md). Renewing 100,000 sessions in batches.
- [Plain calls that share a batch](shared-calls.md). The Go client batches concurrent calls by itself.

### Tenants, and other systems

- [A fleet's first directory](first-directory.md). How a client learns the edges when one of its seeds may be stolen.
- [The voice path after a restart](the-voice-path-after-a-restart.md). What a gateway may believe of a proxy that has forgotten its calls.
- [Trying the doors at their limits](trying-the-doors-at-their-limits.md). A tester's eight finds in the clients, the gate and Rx, and what held under load.
- [Trying the fixes of the voice path](trying-the-voice-path.md). A tester's three finds, Kamailio's speed beside 0.9.0's, and a second reading of the tests.
- [Rx acts on the edge's record](rx-acts-on-the-edges-record.md). A gateway ends a call only on the edge's word.
- [What a stolen key keeps](what-a-stolen-key-keeps.md). What a thief with a node's key could still do. **Partly superseded** by [Signed plans](signed-plans.md). Its ways to change the tokens and the topology are closed.
- [Four caveats of tenants](tenants-caveats.md). Four ways around the tenants' rules, and their fixes.
- [A target that cannot be made to sync](unsynced-targets.md). Exporting to JetStream, which acknowledges before it syncs.
- [Tenants and limits in the edge](tenants.md). Keeping callers apart within one edge.
- [One table of who may call](who-may-call.md). Each method's role, scope and size, and ending calls at a revocation.
- [Sharing an edge's API among tenants](fair-api.md). Keeping one tenant's flood from slowing the others.
- [A quiet tenant beside a flood](floods.md). What its slowest calls wait for, and having a backlog stand aside.
- [One address for every edge](gateway.md). The gateway, and what carries its calls.
- [Diameter Rx](diameter-rx.md). The first design for admitting calls over Rx. **Partly superseded** by [Rx acts on the edge's record](rx-acts-on-the-edges-record.md). Its way of deciding to abort a call is gone.
- [Kamailio asks through a shadow call](a-shadow-call-for-kamailio.md). Working around a module that misreads real SDP.
- [A note on Release](a-note-on-release.md). How a gateway tells its own releases from others'.
- [Asking the Rx peer about a doubtful call](asking-the-rx-peer.md). Finding out whether a reserved call still exists.
- [Exporting events](exporting.md). One process that follows every edge's events. **Partly superseded** by [What a NATS stream must be](what-a-stream-must-be.md). It no longer accepts any NATS stream.
- [What a NATS stream must be](what-a-stream-must-be.md). Which streams the export refuses, and why. **Partly superseded** by [Sending events ahead](sending-ahead.md). The conditions stay, and sending only one event at a time is gone.
- [Sending events ahead to a NATS stream](sending-ahead.md). Keeping up with a distant server, and mostly in order.
- [A notice for every lost tail](a-notice-for-every-tail.md). Always telling a target that events may have been undone.
- [A role for exports](a-role-for-exports.md). Which tokens can make `retire` wait.
- [The Debian package, and discovery](package.md). Why the package starts nothing, and how Prometheus finds the nodes.

### Inside an edge

- [One state machine a process, and a log that compacts itself](one-state-machine.md). Admits, Raft and backups all run in one thread.
- [A routine step passes over the other parts](routine-steps.md). A request does not poll the parts of a node that it does not concern.
- [Two roles](two-roles.md). Separating a node's edge from its stewards.
- [The reservation table](reservation-table.md). Holding 1.5 million reservations beside a garbage collector.
- [The bytes of a reservation](bytes-of-a-reservation.md). Making each reservation take less memory.
- [Our own log, against pebble's framing and embedded stores](log-against-store.md). Why there is no embedded database.
- [Compacting the log without a sync of its own](compaction.md). Shortening the log without delaying answers.
- [Holding no more than a restart can](memory-budget.md). An edge refuses what it could not load again.
- [Nothing may stall an admit](slices.md). Long work is done in short slices.
- [Readers must not stall admits](readers.md). Listings and watchers come after admits.
- [Driving the node on one core](one-core-scheduling.md). Living with Go's scheduler on one core.
- [Chasing the tail on one busy core](busy-core.md). What delays the slowest answers under load.
- [A hot edge's storage, without garbage or bursts](hot-edge-storage.md). Frames, volumes and copies lie in memory that is used again.
- [An edge's own path, beside a bare server](one-wake-up.md). Counting the context switches of one request.
- [The fleet, after its edges lost their garbage](the-fleet-without-garbage.md). On 287 machines the busiest edges gain, and the median one does not.
- [A lone request's path, and its packets](a-lone-requests-path.md). Datagrams, huge pages and three other changes gain nothing at p99 on separate machines.
- [Copies that wake nobody](copies-wake-nobody.md). Backups read their copies when they are awake anyway.
- [One processor, until an edge needs more](one-processor.md). An edge saves CPU by using only one of Go's processors.
- [The size of the core](the-size-of-the-core.md). A missed aim for the number of lines, and where they are.
- [Giving the edge's parts types of their own](parts-of-the-edge.md). The first split of a type with 200 methods. **Partly superseded** by [Continue or break](continue-or-break.md). The edge has since been rebuilt as packages.

### Time

- [Only stopwatches free capacity](only-stopwatches-free-capacity.md). A wrong wall clock cannot end a reservation early.
- [Time: a lower bound, and whether to trust it](time.md). How a node keeps time when its wall clock may jump.
- [A clock that nothing slews](slewed-clocks.md). Why a node uses the raw monotonic clock.
- [Remembering how wrong the time was](what-the-time-was.md). A lead or a freeze counts for as long as what was stated in it.
- [Living with a wrong clock](wrong-clocks.md). A node whose clock is wrong borrows its peers' time. **Partly superseded** by [Only stopwatches free capacity](only-stopwatches-free-capacity.md). Borrowing stays, and borrowed time no longer frees capacity by itself.

### Ports and connections

- [One HTTP/2 server, and limits that cannot lock anyone out](one-http2-server.md). One server of our own carries gRPC and JSON.
- [Which of the API's plumbing earns its place](plumbing.md). Measuring each hand-written optimization, and deleting those that gained little.
- [Is our own HTTP/2 server still worth having?](grpc-go-again.md) Measuring our server against grpc-go at a realistic rate.
- [Every way in, and crowds at the door](crowds-at-the-door.md). Thousands of connections, and storms of new ones.
- [A second reading of the gRPC server](grpc-review.md). What a second reader and h2spec found.
- [Rereading the API port](port-review.md). Inputs that made an edge use too much memory.
- [Winning back the stream after the hand-written codec went](stream-garbage.md). Garbage collection on the batch stream. **Partly superseded** by [A request without garbage](request-path.md). The generator's pools are gone.
- [A request without garbage](request-path.md). Reading requests into an arena, and why deciding was not halved.
- [Why JSON was slow, and shedding a flood of it](json.md). Making JSON cheaper, and surviving too much of it.
- [How nodes talk: plain frames over TLS](peer-transport.md). Why nodes do not use gRPC between themselves.
- [Names and addresses](names-and-addresses.md). Surviving slow or wrong name servers.
- [Following the leader of a pair](following-the-leader.md). How clients find the standby after a takeover.
- [Why faults doubled the connections, and why 900 calls failed](searches.md). How edges look for a steward's leader after a restart.
- [Stream, unary and JSON on one core, and shedding load](transports.md). Why we wrote a gRPC server of our own. **Partly superseded** by [Why JSON was slow, and shedding a flood of it](json.md). What it says of JSON no longer holds.
- [One port for gRPC and JSON](one-port.md). Splitting one port between grpc-go and net/http. **Partly superseded** by [One HTTP/2 server, and limits that cannot lock anyone out](one-http2-server.md). There is still one port, and both of those servers are gone.

### Topologies, formats and upgrades

- [Feature version 9](feature-version-9.md). How a folder keeps 0.9.0 out, and which upgrades chaos plays.
- [The refused work](the-refused-work.md). A large body of work that failed CI, and where to find it.
- [A schema that can grow](schema.md). Formats that allow an upgrade of one node at a time.
- [One migration](migration.md). One package converts the folders of all older releases.
- [Seven is the lowest version that runs](lowest-version.md). Dropping the code for feature versions 5 and 6.
- [Sending changes of the plan](plan-changes.md). Changing a large topology without stalling admits.
- [Reading topologies and traces](input-files.md). The choice of YAML library, and errors that name their line.
- [Reading a large topology cheaply](large-topologies.md). Parsing a large file in little memory.
- [Memory and disk of `check`, `init` and `list`](command-memory.md). What three commands need on large inputs.
- [The commands at 10,000 edges and 1.5 million reservations](commands-at-scale.md). Making the commands fast on the largest cluster.
- [Routes from an inventory, and rehearsing a change](inventories.md). Working out paths from the physical network. **Partly superseded** by [The cluster knows its outages](outages.md). A cut no longer needs an `apply`.
- [A trial mode](a-trial-mode.md). Showing what would be rejected, without enforcing it.
- [Refused ids, for the planner](refused-ids.md). Recording each rejected id once, to show which links need upgrading.
- [The cluster knows its outages](outages.md). The cluster routes around cuts by itself.
- [Room for a silent edge's detour](a-silent-edges-detour.md). Counting a dead edge's traffic on the links that it has moved to.
- [Room for traffic that has moved](room-for-moved-traffic.md). Keeping it until an edge has left nothing behind, and not only until it has heard.
- [Trying the room for moved traffic](trying-room-for-moved-traffic.md). A tester's attacks on that, on the end of outages and on `attest all`, and a second reading of the changed tests.
- [Outlooks: turns after a cut, and room ahead of a planned one](outlooks.md). Edges tell each other, through the steward, what they have yet to move.
- [Renaming, removing and forgetting links](renaming-links.md). Why a rename once overbooked a fibre, and what prevents it.

### Operators and credentials

- [Status that names the remedy](telling-the-operator.md). `status` says what is wrong, and what to do.
- [Whole paths for tenants, true retry advice, and what is stranded](what-operators-are-told.md). Answers that told callers or operators something untrue.
- [Showing an edge that admits nothing](what-an-operator-says.md). One function decides health, status and the metric.
- [What an operator's call may cost](bounded-status.md). Keeping `status` from flooding a large cluster.
- [Seeing and changing the cluster from any edge](seeing-the-cluster.md). `status` gathers its figures from the stewards' leaders. **Partly superseded** by [What an operator's call may cost](bounded-status.md). It no longer makes a separate search for each steward.
- [Every order names its basis](orders-name-their-basis.md). A late or repeated command cannot undo a newer one.
- [Repairs that need nothing broken, and advice that is true](repairs-and-advice.md). What running the manual's repairs on a real cluster showed.
- [Six wrong answers to operators](wrong-answers-to-operators.md). Six faults of the commands, and their fixes.
- [Credentials for clients and operators](credentials.md). Why callers use bearer tokens. **Partly superseded** by [Tenants and limits in the edge](tenants.md). There are now many tokens, each with a role, and not just two.
- [An edge's key is not the cluster](an-edges-key.md). Limiting what the thief of one edge can do. **Partly superseded** by [Signed plans](signed-plans.md). It decided against signatures, which have since been built.
- [Signed plans](signed-plans.md). Nodes accept only a topology that an admin has signed.
- [Replacing the CA, revoking a key, and a lost folder](replacing-keys.md). Three repairs of a cluster's keys.
- [Renewed certificates travel over the peer connections](renewing-over-peers.md). Renewing certificates without copying files.
- [A cluster's folder from a backup signs bad certificates](a-stale-folder-signs.md). `cert renew` checks that its folder is current. **Partly superseded** by [Six wrong answers to operators](wrong-answers-to-operators.md). It no longer goes on unasked when no node answers.
- [Trying the manual from a fresh clone](first-use.md). What the first model tester to follow the manual met.
- [A stranger follows the manual](a-stranger-follows-the-manual.md). What stopped a model tester that had only the archive of 0.9.0, and what was rewritten.
- [What a second user found](second-use.md). Faults on real processes that the simulator had passed.
- [Where the manual disagreed with itself](where-the-manual-disagreed.md). 38 places in the manual of 0.7.0, and how each was settled.
- [Contradictions in the manual](contradictions-in-the-manual.md). 32 places in an earlier manual, and how they came about.
- [Fine print, as of 0.7.0](fine-print.md). Details that were dropped from the manual.

### Models, checkers and audits

Chaos is the simulator with random faults, and the audit tests real processes. In a *second reading*, a model that had not written a change checked that its tests were as strict as before. Audits and second readings record one commit each.

- [The doors on one disk](doors-on-one-disk.md). Why tests on real processes failed now and then on a quiet machine.
- [Trying the fixes of batches, waits, roles and dark boxes](trying-batches-and-roles.md). A tester's four finds, what held, and a second reading of the tests.
- [Three tests that failed once frames left before their answers](second-reading-of-the-tails-tests.md). A check of three tests that a fix had changed.
- [Modelling continue or break](continue-or-break-models.md). The Spin models of today's recovery.
- [Making the model small enough to check](model.md). The first Spin model, of quota.
- [A model of the counting rule](counting-model.md). A Spin model with changing capacities, ttls and classes.
- [Modelling the founding](modelling-the-founding.md). A Spin model of starting a new steward.
- [The simulator: what to check, how hard to hit, and what it found](simulator.md). The design of the deterministic simulator.
- [What chaos covers, as of 0.7.0](what-chaos-covers.md). The faults and features that random runs include.
- [One invariant, checked at its cause](one-invariant.md). The simulator checks the books, and not only the links.
- [Checking a recovery that continues or breaks](checking-continue-or-break.md). How the simulator judges a recovery.
- [Finding the faults of refounding sooner](finding-refounding-faults.md). Making rare failures common in the simulator.
- [A check written from outside](audit.md). The audit, which judges real processes only by what callers saw.
- [Auditing starts, clones and the new traffic from outside](auditing-recovery.md). Teaching the audit about restarts and clones. **Partly superseded** by [Continue or break](continue-or-break.md). The recovery that it audited is gone.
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
- [Eight known issues get Go tests](known-issues-in-go.md). They replace scripts that needed rigs from outside the project.
- [Tests that failed by chance](flaky-tests.md). Most of them turned out to be the product's fault.
- [Limits and bugs](limits-and-bugs.md). Sorting the known issues into assumptions and bugs.
- [Trying the fixes for replaced machines](trying-replaced-machines.md). A tester found three more ways for an old machine to stay or evict.
- [Trying the fixes of events, clocks and bad blocks](trying-events-clocks-and-bad-blocks.md). A tester found seven more cases of the same kinds.
- [Trying the last fixes](trying-the-last-fixes.md). Damaged machines that evict their successors, and the record of callers' requests on the last builds.
- [Trying the fixes that testers made](trying-the-testers-fixes.md). A last reading of those fixes, and five bugs that stay open.
- [Trying the shares](trying-the-shares.md). Three regressions of the new sharing, four cases that it had missed, and a second reading of its search.
- [Trying the limits](trying-the-limits.md). The operator's tools with millions of reservations, a hundred edges, narrow lines and slow disks.
- [Trying a record under load](trying-a-record-under-load.md). A tester's four finds at hot edges, on small disks and in fibre cuts, and what held.
- [Trying the fixes of doors and shelves](trying-the-fixes-of-doors-and-shelves.md). Six more bugs in stops, floods, the gate, the clients and Kamailio, all fixed.
- [Trying giving way and the export](trying-giving-way-and-the-export.md). Four bugs that fixes had brought in, and three argued cases that all showed.
- [Trying the hot edge](trying-the-hot-edge.md). No reused byte went astray under faults, but standing aside can halve a busy tenant's rate.
- [Trying the fixes of rival refoundings](trying-rival-refoundings.md). They held in a mixed fleet, and one older dead end stays open.
- [Trying the held breaks](trying-held-breaks.md). Four finds beside twins, and how long a pair stalls when its home is distant.
- [Trying the upgrade and the last doors](trying-the-upgrade-and-the-last-doors.md). Six upgrades under load with TLS lost nothing, and one huge hint still got in the way.
- [Trying the fixes of pardons and twins](trying-the-fixes-of-pardons-and-twins.md). Three bugs that fixes had brought in or left, and a check that took a pardon for a fault.
- [What became of the 81 known issues](fate-of-the-known-issues.md). Which of them the rebuilt recovery ended.
- [What became of the limits that the fifth release admitted](state-of-the-admitted-limits.md). An older review of the same kind. **Superseded** by [What became of the 81 known issues](fate-of-the-known-issues.md). Its list is out of date.
- [Attacking the recovery rules in Spin](recovery-model.md). The holes that a model found in the earlier recovery. **Partly superseded** by [Modelling continue or break](continue-or-break-models.md). That model and that recovery are gone.
- [A checker that is not told what was lost](checking-incarnations.md). The simulator keeps one record for each incarnation of an edge. **Partly superseded** by [Checking a recovery that continues or breaks](checking-continue-or-break.md). Its rules for merged logs are gone.
- [Checking the copies at every step](checking-the-copies.md). The simulator checks what backups hold. **Partly superseded** by [Checking a recovery that continues or breaks](checking-continue-or-break.md). Its rules for merged logs are gone.
- [Checks that the dead minute had emptied](audit-of-the-dead-minute.md). Auditing the minute after a lost disk, in which no new id was admitted. **Partly superseded** by [Continue or break](continue-or-break.md) and [Dated Reserves](dated-reserves.md). A dated request is now admitted in that minute.

### Failed chaos seeds

A seed is one random run of the simulator, and a sweep is many of them. These entries trace the seeds that failed, and record the checks before each release. A seed replays only on the commit that its entry names.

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
- [A second reading of 0.9.0](a-second-reading-of-0.9.0.md). The rewritten contract, the changed checkers, and a number that two halves both had.
- [The last check of 0.9.0](the-last-check-of-0.9.0.md)
- [The features of 0.9.0 together, judged by what callers saw](the-new-features-together.md)
- [The sweep of 0.8.0: failures other than `stuck`](wrong-answers-in-the-sweep-of-0.8.0.md)
- [A fence that lapses first is no cover](a-fence-that-lapses-first.md). Two seeds about fences. **Superseded** by [Continue or break](continue-or-break.md). The code that they concern is gone.
- [The checker asked a merge to undo a Release](checker-lost-modify-of-a-released-id.md). A false alarm of the checker. **Superseded** by [Checking a recovery that continues or breaks](checking-continue-or-break.md). Logs are no longer merged.

### Benchmarks

These say how things are measured, and what each round of changes cost. [Figures](../docs/figures.md) has the numbers that hold today.

- [What the rebuild costs](what-the-rebuild-costs.md)
- [One core, beside its floor](beside-the-floor.md). What each interface costs, against the least that it could.
- [The doors, tenants and recovery, timed on a quiet machine](doors-on-a-quiet-machine.md)
- [What the first fixes after 0.7.0 cost](what-the-first-fixes-cost.md)
- [What the second fixes cost](what-the-second-fixes-cost.md)
- [What all the fixes of 0.8.0 cost](what-0.8.0-costs.md)
- [Making scenarios that stay full at any size](scenarios.md). Synthetic traffic that keeps links full.
- [Pacing the load, and judging it quickly](load-generator.md). Sending requests on time, so that latency is the edge's.
- [Faults for a local cluster, and none for production](local-cluster.md). How `headroom fault` cuts and pauses processes without root.
- [Faults on separate machines, and a tail that can be explained](parts.md). Running one benchmark across many machines.
- [Judging overbooking from many clocks](clock-error.md). Allowing for the clients' clocks when a run is judged.
- [What a load generator does after "quota on its way"](judging-retries.md). Measuring first answers and retries in one run.
- [Judging waits, groups, classes, options and fibre cuts from the clients' side](judging-waits-and-features.md). Checking features that hide something from a client.

### Measurements of earlier releases

These are records. Their figures, and some of the mechanisms that they measured, belong to the commits that they name.

- [Checking the fixes of losses](checking-the-fixes-of-losses.md)
- [Checking the faster edge, and the new shares](checking-the-faster-edge.md). Chaos, the audit and the testers' scripts, and three scripts that did not hold.
- [The figures of 0.9.0, run by run](figures-of-0.9.0.md)
- [The figures before they were measured again for 0.9.0](figures-before-0.9.0.md)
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
