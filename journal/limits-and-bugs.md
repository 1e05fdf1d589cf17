# Limits and bugs

**Problem.** The page of known issues had grown to 162 rows in 14 tables, sorted by subject and not by weight. A dead edge's frozen quota, which is the price of escrow, stood beside a counter that counts an id twice.
Many rows leaned on the one above ("The same.", "Such a key"), and a model that reviewed the manual could not decode some of them. It also judged that about 70 rows were only a few assumptions, said many times.

**Decision.** There are two pages. [Limits](../docs/concepts/limits.md) states each of 10 assumptions and 8 costs of the design once. [Known issues](../docs/known-issues.md) has the bugs, ranked, in 60 rows.
Of the old rows, 82 became limits, 78 stayed bugs, and 2 were split between the pages. [A second reading](#a-second-reading) then moved more rows to the bugs, and undid most merges, which left 88 rows.

## The rule

A row became a limit only if its fix was already given as *None*, and it follows from an assumption that can be stated. A row whose fix was *Undone*, *Not built* or *Not tried* stayed a bug, even if it needs a stolen key or a snapshot.
A row with a part of each kind was split if its tests could be, and otherwise stayed a bug whole.

The tests in `verify/known` hold the pages to this. Each `TestKnownIssue` must be named by exactly one of them, no bug may give its fix as *None*, and each limit must have advice and tests.

## Options

| Option | Bugs left | Outcome |
| --- | --- | --- |
| Call everything outside the fault model a limit | About 12 fewer | Not taken. It would hide fixes that are known or were tried, such as signing what a thief can now set for good. |
| Move only what has no fix, and keep a row for each of the rest | 80 | Too long, and one cause stood in up to four rows. |
| The same, with one row for each cause | 60 | Taken at first. Many of the merged rows turned out to have several causes. |
| Put the limits into the guarantees | The same | Not taken. They are longer than the guarantees, which a caller should be able to read whole. The guarantees lead to them. |

## What was and was not checked

- A script found every test's name, every word in code type, every link and every number of the old page on the new ones. The one exception is the link to [the earlier sorting](fate-of-the-known-issues.md), which leads to the argument for each older row. The script cannot see a condition that was reworded wrongly.
- The verdicts of *None* were taken from the old page. About ten doubtful ones were read against their tests' comments and this journal, and none was proved again.
  Two are limits only because an assumption is broken first. Nobody has tried to make callers check revocations, and the odds that two copies of a member both vote could be made smaller, though not zero.
- The ranking is one model's judgement. Nothing measures how often each bug is met.
- Several merged rows share only a kind of cause, and would need more than one fix. The loosest are giving way in vain, the two long steps, the waits after a blackout, and a steward that must act on an edge's word.
- The row that said that some seeded tests lose no disk describes no behaviour. It is now a sentence under the tables.

## A second reading

A model tester compared each old row with the new pages, and read about 30 doubtful limits against their tests' comments or this journal. It ran none of the issues' tests, and did not judge the ranking again.

**The guarantees had become weaker.** Their list of what can overbook a link had been replaced by six broad assumptions. "No machine runs twice, as a clone" excused every cloned disk, which the fault model covers. The conditions that a machine reboots, that no edge can reach the members, and that a steward has only one member had gone. The old list is back, with links to the limits.

**The old verdict *None* was not enough to make a limit.** For most of these rows, the journal itself names a fix or leaves one open. They are now bugs.

| Row | The fix that may exist |
| --- | --- |
| Callers accept a revoked certificate. | A `Fleet` refuses one already, and others could be given a list. A dropped intermediate stays a limit, since only the root's owner can revoke it. |
| Two machines from one folder both vote. | [A stored list](bugs/twins-drew-incarnations-too-close.md), which is exact except among five members. |
| A fleet believes a stolen seed, refuses to start beside one edge, or loses machines that were all replaced. These are three rows. | [A signed list of nodes](signed-plans.md#what-a-tester-found). An old list could still be shown, so it may only narrow the first two. |
| A refounding with no books fences too little. This was three rows. | Fencing every link, which [costs too much but is not impossible](waiting-in-both-histories.md#second-reading). |
| A refounding by a slow clock is outranked. | The same reading asks whether nodes could refuse the undone plan. |
| A lone member's clone confirms an `apply` that is lost. | The command could fail. The double grant stays a limit. |
| A group counts once for each edge. | [Handing back the double charge](four-limits-of-escrow.md#a-channel-counts-once-for-each-edge), on the operator's word. |
| Breaks under a second apart prolong a doubt. | Finer steps between the names of runs. That is only the tester's guess. |

Three were doubted and stay limits. [Nothing tells an old volume from a lost tail's](bugs/many-restarts-hid-older-events.md) after 1,024 starts, [a gateway cannot tell](bugs/link-down-spares-a-dead-edges-calls.md) a dead edge from one out of reach, and a stream does end with its process.

**Twelve rows were split,** since their parts need different fixes, and a reader could not tell which advice belonged to which case. The rows about a restarted Kamailio and about the order in a NATS stream stay merged, since each has one cause.

**Some meaning had changed.**

- The advice to start an absent edge before lowering a link had come to offer `fence end` too, which overbooks if that edge is only cut off.
- "One node that goes back is caught by the others" was new, and is false if it reaches none that remembers more.
- A `fence end` under a suspect clock read as having no time in this release too. That is so only in earlier ones.
- "Start a third node" was lost, "start the dark node" had become "the dark member", and the note that a trusted disk's power loss causes no break was missing from the bugs.
- "Nothing is known to help" beside a tenant's flood overlooked the advice on the page about tenants. A standby was offered with no word that it must be paired.
- The table of worst outcomes left out short ttls and a dead edge's Rx calls, which can overbook a link.

## Where each row went

This is the first sorting, before the second reading changed it. The rows are in their old order, and are quoted by their first words. A bug is named by its place in the ranking at this time, and by the first words of its new row.

### In normal service

| Old row | Now |
| --- | --- |
| A link is nearly full, and 5% of it is less than two large… | Limit: [Deciding alone needs slack](../docs/concepts/limits.md#deciding-alone-needs-slack) |
| A nearly full link gets many requests at one edge within milliseconds. | Limit: [Deciding alone needs slack](../docs/concepts/limits.md#deciding-alone-needs-slack) |
| A link has just refused a large request, and another edge then frees room. | Bug 16: A link is called full for a second or two… |
| An outage reroutes other edges onto a link, and their whole quota does not… | Bug 17: A reroute makes a nearly full link look full for a moment |
| You plan an outage, and more is booked past its start already than one… | Bug 18: A planned outage can keep more room than will be used |
| An id is refused with a group, and then without one. | Bug 59: `headroom_link_refused_kbps` can count an id twice |
| Several edges carry one multicast group over a link. | Limit: [Deciding alone needs slack](../docs/concepts/limits.md#deciding-alone-needs-slack) |
| Unread events outgrow `copy_size` or the disk. | Limit: [Events are read before their room runs out](../docs/concepts/limits.md#events-are-read-before-their-room-runs-out) |
| Sessions must give way on a link where a group has members of several classes. | Bug 8: More sessions can give way than had to |
| A stranded group has members of several rates, and one of a lower rate moves first. | Bug 8: More sessions can give way than had to |
| Stranded groups have members on paths whose new links are only partly the same… | Bug 8: More sessions can give way than had to |
| A session of the last class is stranded too, while others give way for… | Bug 7: Room that is kept for one stranded reservation is withheld from others |
| A stranded reservation needs two links on which lesser classes give way. On one… | Bug 7: Room that is kept for one stranded reservation is withheld from others |
| They must give way where an edge has over 48 rates on a link… | Bug 8: More sessions can give way than had to |
| Two paths change places, and neither link has room for any one of the other's reservations. | Bug 28: Reservations that each need the other's room cannot change places |
| A `Modify` with no `revision` is delayed on its way, or a `Reserve` with… | Limit: [A message can be late or lost](../docs/concepts/limits.md#a-message-can-be-late-or-lost) |
| The cluster has tenants. | Bug 41: A tenant can learn which edge serves any address |
| Strangers choose the default tenant's ids, and work out one with the hash of another. | Bug 42: A caller of the default tenant can bar another's id |
| HAProxy has `http-reuse always`. | Bug 52: With HAProxy's `http-reuse always`, one slow watcher stalls other callers |
| A topology has over 10,000 edges. | Bug 60: A topology with over 10,000 edges is refused |

### When a node is down or cut off

| Old row | Now |
| --- | --- |
| An edge dies. | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| Its steward is powered off meanwhile. | Bug 15: A blackout prolongs waits by the time that nothing measured |
| With `short_ttl`, a long request or a clump of them is larger than its… | Limit: [Deciding alone needs slack](../docs/concepts/limits.md#deciding-alone-needs-slack) |
| With `short_ttl`, an edge is back after its short deadline, and nothing has measured… | Bug 15: A blackout prolongs waits by the time that nothing measured |
| An edge starts while it cannot reach a majority of its home, and cannot… | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| A gateway, export or Go `Fleet` starts from seeds over TLS, while the steward… | Limit: [Keys are not stolen](../docs/concepts/limits.md#keys-are-not-stolen) |
| A steward's member loses power without `trust_disk`, and only a bare majority is up… | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |
| A topology leaves a steward two members, and one of those is dark before… | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |
| One of a steward's two members is written over with files from before its… | Bug 48: A steward of two members has no leader after one… |
| A cut-off edge misses a change. | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| A `protect` list moves the path of an edge that hears from other stewards… | Bug 1: With `protect` lists, a silent edge's traffic can overbook its protection path |
| An `apply` changes a silent edge's protected path, and a link of that path… | Bug 1: With `protect` lists, a silent edge's traffic can overbook its protection path |
| A fibre cut sends traffic onto links with no room for it, or not… | Limit: [Traffic follows the booked path](../docs/concepts/limits.md#traffic-follows-the-booked-path) |
| After a blackout, a minority of edges name a later topology that no steward… | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |
| Before `finish-upgrade` to feature version 8, one of two edges is away while you… | Limit: [Keys are not stolen](../docs/concepts/limits.md#keys-are-not-stolen) |
| In a new cluster, a founder loses power before it has had its steward's… | Bug 31: A new cluster's steward can be left with no leader… |
| An edge's key is stolen, and there is only one steward machine. | Bug 37: A steward that cannot check an edge's word has to… |
| A steward machine with many busy links is paused for seconds. | Bug 24: Two jobs are done in one step, which holds up other work |
| An edge is away for over a second while sessions must give way. | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| An edge reboots while its sessions give way, or restarts with over 4,096 refusals. | Bug 55: An edge can forget which sessions have to give way |
| An edge has not heard from a link's steward since it rebooted, and has… | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |

### After a break

| Old row | Now |
| --- | --- |
| The edge's sessions do not fit a link a second time, beside the fence… | Limit: [Quota that may be in use is fenced](../docs/concepts/limits.md#quota-that-may-be-in-use-is-fenced) |
| It breaks again while a fence stands, or was fuller when it last reached its steward. | Limit: [Quota that may be in use is fenced](../docs/concepts/limits.md#quota-that-may-be-in-use-is-fenced) |
| Several edges break on a link that has no room for all of their… | Bug 2: After several breaks, an important class can expire while a… |
| An edge loses its disk, and its last changes had yet to reach a… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| After a break on a link without room for all that was restored, many… | Bug 19: After a break, the last renewals that fit can need… |
| A backup went dark at about the same time, or its disk hangs with… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A session's last renewal was in the tail, and it does not renew again… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A cluster of one breaks again and again, under a second apart. | Limit: [Quota that may be in use is fenced](../docs/concepts/limits.md#quota-that-may-be-in-use-is-fenced) |
| A `Release` was in the tail. | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A disk goes back in place, and no node has heard of what it lost. | Bug 44: An untrusted disk that goes back in place can pass… |
| An edge has lost its disk, and a caller gives no `madeAt`. | Limit: [A message can be late or lost](../docs/concepts/limits.md#a-message-can-be-late-or-lost) |
| An edge of 0.7.0 loses power on a disk that is not trusted, and… | Limit: [Earlier releases recorded less](../docs/concepts/limits.md#earlier-releases-recorded-less) |
| A Go `Reserve` begins while its edge is down with a lost disk. | Bug 20: A Go `Reserve` that begins while its edge is down… |
| An admit was in the tail, and new callers fill the link before its… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A tenant releases 100,000 unknown ids after a break, or fewer on a small… | Bug 43: A tenant's flood of releases after a break can end… |
| Both backups' disks were full. Or home heard that both had stopped, and was… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| An id was released and admitted again in the tail. | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A lost session reserves again on other terms, and its first `Reserve` is then repeated. | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| You remove a lost session's class, or remove its path and rename a link… | Bug 29: A change of topology can harm a session that a… |
| A lost session names a new path that neither its edge nor any node… | Bug 29: A change of topology can harm a session that a… |
| You give a backup up, and the edge and its other backup lose their… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A pair breaks from the log of a half that was left behind. | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |

### Callers get wrong answers

| Old row | Now |
| --- | --- |
| An edge returns after its reservations' expiry, and after a `fence end` that an… | Limit: [Earlier releases recorded less](../docs/concepts/limits.md#earlier-releases-recorded-less) |
| A `revision` was replaced over 100,000 events before a running edge broke (fewer on… | Bug 54: An `Extend` that names an old `revision` can give `data_loss`… |

### Nodes wait, or stop

| Old row | Now |
| --- | --- |
| Four members of one region reboot on untrusted disks, and the nodes outside it stay off. | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |

### Wrong clocks stop other nodes

| Old row | Now |
| --- | --- |
| An edge reboots with a wrong clock, and reaches only one other node. | Limit: [Clocks run, and are about right](../docs/concepts/limits.md#clocks-run-and-are-about-right) |
| A node boots with a date after its certificates' end. | Limit: [Clocks run, and are about right](../docs/concepts/limits.md#clocks-run-and-are-about-right) |

### Room goes unused

| Old row | Now |
| --- | --- |
| An edge's memory is nearly full, largely of groups that each lie on over… | Bug 30: An edge that is short of memory cannot move some… |
| On an edge's own link, one request or clump is more than the capacity… | Bug 9: One very large request leaves no room to renew after a break |
| The steward is over 10 ms away, and reservations last seconds. | Bug 14: A distant steward refills edges too slowly |

### Failed disks, moves and refounding

| Old row | Now |
| --- | --- |
| An edge's disk has no room for a second copy of its reservations. | Bug 6: An edge on a nearly full disk stops renewing |
| An edge restarts while its disk is full, and no backup has taken the… | Limit: [Events are read before their room runs out](../docs/concepts/limits.md#events-are-read-before-their-room-runs-out) |
| Events from before feature version 7 stay unread through 1,024 starts of their edge. | Limit: [Earlier releases recorded less](../docs/concepts/limits.md#earlier-releases-recorded-less) |
| A block in one of a node's own logs never reads, and has a… | Bug 25: One unreadable disk block can keep a node down |
| A file of a log takes no write at all, just as megabytes go… | Bug 26: One file that takes no writes can stop all of… |
| A sync of the journal fails, the node crashes, three more fail as it… | Bug 33: A sound log can be taken for damaged |
| A disk has no free space at all when its node first runs 0.8.0… | Bug 32: A node can stall if its disk has no free… |
| A steward loses most of its disks, or one of two. | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |
| Every steward machine and most edges are put back, in a cluster with an… | Bug 49: Steward machines that were put back can refuse every token… |
| An edge is stopped while its home is refounded. | Limit: [Quota that may be in use is fenced](../docs/concepts/limits.md#quota-that-may-be-in-use-is-fenced) |
| Half or more of a steward's members are moved to new machines at once… | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |
| An edge is replaced while it is off, and the old machine boots again. | Bug 5: An old machine that boots again stops its replacement |
| Most of a steward's members are put back separately within 732 days, and its… | Bug 47: A steward can misjudge whether its members were put back together |
| You stop a node whose disk takes several seconds for each flush, or has… | Bug 56: A stop can take over 8 s on a slow disk |
| A clean stop reaches no disk, and an untrusted machine then reboots. | Limit: [Quota that may be in use is fenced](../docs/concepts/limits.md#quota-that-may-be-in-use-is-fenced) |
| You refound after a change that only the lost disks, or another folder, knew of. | Limit: [The cluster's folder is up to date](../docs/concepts/limits.md#the-clusters-folder-is-up-to-date) |

### Wrong clocks

| Old row | Now |
| --- | --- |
| A cut-off edge's clock is stepped forward. | Limit: [Clocks run, and are about right](../docs/concepts/limits.md#clocks-run-and-are-about-right) |
| An edge's clock is 65 to 250 ms fast, and every other clock is… | Bug 57: A reservation can be freed up to 185 ms before… |
| A hypervisor stops both of an edge's clocks, and it hears no peer afterwards. | Limit: [Clocks run, and are about right](../docs/concepts/limits.md#clocks-run-and-are-about-right) |
| A Go client starts its only session on such an edge, and the freeze… | Bug 34: A Go session can outlast its expiry on an edge… |
| An edge reboots, and so have all of its peers and any steward machines… | Limit: [Only a stopwatch frees capacity](../docs/concepts/limits.md#only-a-stopwatch-frees-capacity) |
| A box states its wish after such a blackout, and its id's expiry has passed. | Bug 15: A blackout prolongs waits by the time that nothing measured |
| You run `refound` while your clock and the node's are both slow. | Limit: [Clocks run, and are about right](../docs/concepts/limits.md#clocks-run-and-are-about-right) |

### Credentials

| Old row | Now |
| --- | --- |
| An edge's key is stolen where there are no steward machines, or a steward machine's key. | Limit: [Keys are not stolen](../docs/concepts/limits.md#keys-are-not-stolen) |
| Such a key is stolen in a cluster with an inventory. | Bug 35: What a thief sets in the stewards' name can outlast… |
| Such a key is stolen, and the thief has frozen a link's capacity. | Bug 35: What a thief sets in the stewards' name can outlast… |
| Such a key is stolen while a gateway, an export or a Go `Fleet` runs. | Bug 35: What a thief sets in the stewards' name can outlast… |
| A thief has such a key and a revoked admin's too, and you run… | Bug 39: A command that has no cluster folder believes a revoked admin |
| A node loses its data, and starts from a folder that was made before… | Limit: [Keys are not stolen](../docs/concepts/limits.md#keys-are-not-stolen) |
| An edge's key is stolen, and one of its stewards from `init` or from… | Bug 37: A steward that cannot check an edge's word has to… |
| An edge's key is stolen, and you refound one of its stewards. | Bug 37: A steward that cannot check an edge's word has to… |
| A backup's key is stolen, its edge loses its disk, and you refound that… | Bug 38: A backup's stolen key can forge the records that its… |
| A backup's key is stolen, and its edge loses its disk. Not every backup… | Bug 38: A backup's stolen key can forge the records that its… |
| A backup's key is stolen, and its edge ran before any of those. | Bug 38: A backup's stolen key can forge the records that its… |
| A seed's key is stolen, with a certificate from before the first steward machine… | Limit: [Keys are not stolen](../docs/concepts/limits.md#keys-are-not-stolen) |
| Somebody with no key stalls thousands of handshakes at a peer port, from a… | Limit: [Strangers cannot use a peer's address](../docs/concepts/limits.md#strangers-cannot-use-a-peers-address) |
| You revoke a certificate, or replace one intermediate CA with another under the same root. | Limit: [Keys are not stolen](../docs/concepts/limits.md#keys-are-not-stolen) |
| Your CA signs somebody else a name under `node.headroom.invalid`, with your cluster's id in the subject. | Bug 40: A shared CA can let somebody else pass for a node |
| A cluster folder from before a revocation or a new CA runs `cert issue`… | Limit: [The cluster's folder is up to date](../docs/concepts/limits.md#the-clusters-folder-is-up-to-date) |

### Rx calls

| Old row | Now |
| --- | --- |
| A restored call finds no room beside its edge's fence, and an update with… | Limit: [Quota that may be in use is fenced](../docs/concepts/limits.md#quota-that-may-be-in-use-is-fenced) |
| A call was admitted or changed in a lost tail. | Bug 10: An Rx call is aborted if a lost disk undid… |
| Kamailio has restarted, and a call has sent it no INVITE or UPDATE since. | Bug 4: After Kamailio restarts, a call can go on with no reservation |
| Two forks of a call have answered, and Kamailio restarts before the caller has… | Bug 4: After Kamailio restarts, a call can go on with no reservation |
| A phone sends the Kamailio example a made-up `Route` header. | Bug 36: A phone can have the Kamailio example book its call… |
| A call's edge is away, and its refresh comes to a gateway that has… | Bug 3: A restarted gateway refuses to refresh the Rx calls of… |
| A link is declared down while an edge is dead. | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| An edge takes a raise, and its answer is lost. | Bug 53: An Rx call's higher rate stays booked if the edge's… |
| An edge takes an admit, and its gateway crashes. Or a call is in… | Limit: [A message can be late or lost](../docs/concepts/limits.md#a-message-can-be-late-or-lost) |
| A peer's End-to-End Identifiers do not rise, and a call's update comes by another… | Limit: [A message can be late or lost](../docs/concepts/limits.md#a-message-can-be-late-or-lost) |
| Over plain TCP, another program at a peer's address takes its name, while the… | Limit: [Strangers cannot use a peer's address](../docs/concepts/limits.md#strangers-cannot-use-a-peers-address) |

### Exports

| Old row | Now |
| --- | --- |
| A NATS stream is deleted and made anew while events are on their way. | Bug 51: Exported events can reach a NATS stream out of order |
| An export has a backlog or a distant NATS server. That server or the… | Bug 51: Exported events can reach a NATS stream out of order |
| A replicated stream on nats-server 2.9 has had many repeats, and a former leader… | Bug 27: An export to NATS 2.9 can be held up for hours |
| An export's whole disk or machine is cloned, and only one of the two… | Limit: [No machine runs twice](../docs/concepts/limits.md#no-machine-runs-twice) |

### Snapshots, clones and false words

| Old row | Now |
| --- | --- |
| You run `fence end` on an edge that is only cut off, `refound` while… | Limit: [An operator's word is true](../docs/concepts/limits.md#an-operators-word-is-true); Bug 46: A replaced machine that runs on can lift the fence… |
| A trusted disk goes back in place or drops both syncs of a write… | Limit: [A trusted disk does not go back](../docs/concepts/limits.md#a-trusted-disk-does-not-go-back); Bug 45: An edge waits only 2 s for a backup that… |
| A trusted log's files are written over with old ones, all but `anchor`. Or… | Limit: [A trusted disk does not go back](../docs/concepts/limits.md#a-trusted-disk-does-not-go-back) |
| A cluster of one is put back to a clean stop, or on a trusted disk. | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| It is put back in any other way. | Bug 44: An untrusted disk that goes back in place can pass… |
| Most of a steward's members are put back, and they reach no node that remembers more. | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| A steward was added or refounded before feature version 7, and its machines all… | Bug 50: An older steward can ignore an edge which shows that… |
| A fleet is put back to before a `link-down`. | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| A fleet is put back to before a raise of `max_ttl`, and runs. Its… | Bug 47: A steward can misjudge whether its members were put back together |
| A fleet is put back, and an edge with a new disk is not… | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| Nodes are put back to before a change of `max_ttl` or an edge's retirement… | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| Nodes are put back to before feature version 7, and a link has since… | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| A replaced machine runs on, cut off, and callers reach both. | Limit: [No machine runs twice](../docs/concepts/limits.md#no-machine-runs-twice) |
| A machine is forked with its memory. | Limit: [No machine runs twice](../docs/concepts/limits.md#no-machine-runs-twice) |
| A steward's only member is cloned, and nodes that were wiped or put back… | Limit: [No machine runs twice](../docs/concepts/limits.md#no-machine-runs-twice) |
| The only steward machine is cloned, and one copy takes an `apply` that no edge saves. | Limit: [No machine runs twice](../docs/concepts/limits.md#no-machine-runs-twice) |
| You run `fence end` while a caller relies on a raise or a renewal… | Limit: [An operator's word is true](../docs/concepts/limits.md#an-operators-word-is-true) |

### Limits with no test

| Old row | Now |
| --- | --- |
| On busy one-core machines some edges miss 5 ms at p99, and more do… | Bug 11: On busy one-core machines, some edges miss 5 ms at p99 |
| A change to megabytes of a very large topology can start elections and fail… | Bug 21: A change to megabytes of a very large topology can fail |
| An edge can miss 5 ms beside another tenant's flood, or while its events… | Bug 13: An edge can miss 5 ms beside other heavy work: |
| JSON over HTTP/1.1 has long answers on a core that is over 80% busy… | Bug 23: JSON over HTTP/1.1 has some slow answers |
| One run of the independent fault check, on a busy machine, had 181 false… | Bug 58: There was one unexplained run of false rejects |
| A paired edge whose site is cut off stops if it then loses either… | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| A paired edge misses 5 ms at p99 where a sync takes over a millisecond. | Bug 12: A paired edge misses 5 ms at p99 |
| At a paired edge's clean stop, the streams of clients other than the Go… | Limit: [A message can be late or lost](../docs/concepts/limits.md#a-message-can-be-late-or-lost) |
| Thousands of callers that connect at once, and each hang up within a second… | Bug 22: Thousands of impatient callers can keep each other out |
| The books do not follow a change of routing that nobody applies. | Limit: [Traffic follows the booked path](../docs/concepts/limits.md#traffic-follows-the-booked-path) |
| An edge compares the list of its older events with a backup's in one… | Bug 24: Two jobs are done in one step, which holds up other work |
| A backup whose line or disk is slower than its edge's events lacks some… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| A gateway, export or Go `Fleet` needs a restart if it was cut off… | Limit: [A silent node may still be running](../docs/concepts/limits.md#a-silent-node-may-still-be-running) |
| Admits in a lost tail count towards no tenant's or owner's limit, so their… | Limit: [An answer can leave before a backup has the record](../docs/concepts/limits.md#an-answer-can-leave-before-a-backup-has-the-record) |
| The seeded tests of Rx and the Go client on real nodes lose no disk. | Bug, as a sentence under [Run a test](../docs/known-issues.md#run-a-test) |
| Copies of a member are told apart by random numbers. So two machines that… | Limit: [No machine runs twice](../docs/concepts/limits.md#no-machine-runs-twice) |
| If a bug of the release f8b4096 had made a steward's books grant too… | Limit: [Earlier releases recorded less](../docs/concepts/limits.md#earlier-releases-recorded-less) |
| After you withdraw `trust_disk`, a snapshot from before passes for trusted if most of… | Limit: [A trusted disk does not go back](../docs/concepts/limits.md#a-trusted-disk-does-not-go-back) |
| Nodes are put back to before a link was renamed, removed and forgotten, and… | Limit: [A return to a snapshot is declared](../docs/concepts/limits.md#a-return-to-a-snapshot-is-declared) |
| A cluster's first founding needs 3 of a steward's 3 founders, or 4 of… | Limit: [A steward needs a majority that remembers](../docs/concepts/limits.md#a-steward-needs-a-majority-that-remembers) |
