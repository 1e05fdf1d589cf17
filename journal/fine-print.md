# Fine print, as of 0.7.0

The manual had grown past 40,000 words. These details left it because few users have to act on them, or because the command says so when it matters. They were true of 0.7.0.

## The API

- A stranded reservation can be lowered where it lies, whether or not the `Modify` names its path, unless a later option names another route.
- In an atomic batch, each operation sees the earlier ones, so a `Release` frees room for a later `Reserve`, except on a link that is above a lowered capacity, or where [restored](../docs/coding/retries.md#after-a-lost-disk) reservations would still exceed the quota.
- In giving way, no session is refused that would fit if the lesser classes left, and a lesser one stays only in room that a refused one could not use. An edge may refuse one too many where a group has members of several classes, where it has over 48 rates on the link (fewer past 85 edges on it), where several links of a path lack room, and before `finish-upgrade`.
- A listing of one tenant has `oneTenant` set, unless the cluster has never had another.
- At the limit on reservations, reads, `Extend`, changes of rate and releases of live ids still work. Moves may go a sixteenth further, and are then stranded.
- Past the limit on unfinished requests and unread responses, a call gets `resource_exhausted`, except for bodies under 4 KiB and connections that hold under 16 KiB. Past twice the limit, a response of 16 KiB or more becomes `unavailable`, or its HTTP/1.1 connection is closed.
- A message must follow its headers within the call's `grpc-timeout` or `Connect-Timeout-Ms`. Streams tell nginx not to buffer them, and both versions of HTTP honour `Expect: 100-continue`.
- Near the limit on connections, an HTTP/1.1 connection is closed after each response.
- Under `ulimit -d`, a build with cgo holds less than a release does.
- If the edge's core is the limit, connections take turns and nothing is refused. A flood waits in its own sender, and delays other connections by a few milliseconds. JSON calls share one queue, which `Release` skips. Listings, events, status and metrics come after waiting admits. While the edge has callers, `List` and `ListEvents` give about 200,000 entries a second in all, or 33,000 in JSON. The edge takes 16,384 operations in flight, with each call counting 7 more, and releases up to twice as far. Past that it answers `resource_exhausted` at once, as when its disk is the limit. A busy core only slows calls. A stream is read no more than 4,096 operations ahead of its responses, apart from tagged batches that are waiting for quota. Streams take turns at five eighths of the limit, so a bulk load is slowed and not refused. A Reserve that has waited over 30 s in its stream gets `resource_exhausted`, since a Release may have gone by it.
- If a first attempt comes back `outdated`, the terms are somebody else's, so send it again with the revision shown. The Go client does, unless the revision was yours, which gives `Aborted`. A batch's results have the field too.
- On a stream, a request that waits also delays a later `Extend` or `Get` of its id.
- A Go session's `Modify` puts back lost terms that the request leaves out, and renews before it answers if the edge has lost an extension. A suspension is noticed within 100 ms of waking. A client's sessions share one backoff while the edge is down.

## Operating

- Two links that have swapped names can swap back in one change, with `was`, only if their capacities differ and follow the names. To exchange them in the paths, leave `was` out. An older file is refused if it would remove a renamed link in favour of the one that now has its old name.
- Refused bandwidth leaves out a request that could never fit. Links that are full or have a class at its limit are ranked first.
- `drainingLinks` includes the links whose refounded steward does not know yet what edges hold.
- `refound` takes new members from the nodes that answer, and they rebuild the books from the edges' reports. Until an edge has reported, and while it is fenced, it has a fence of unknown amount, named `refounding`. Its links then grant nothing, and their other edges keep what they hold. A link that was draining, or is lowered meanwhile, admits nothing.
- After a put-back, if the folder has a lower `max_ttl` than the snapshot had, fences go by the higher one. Apply the file again to let that lapse. If the folder has retired an edge or removed a link since, `refound` refuses while that edge has live reservations there, since it could not fence them. Let them expire, for which the edge must reach another node. Or stop their traffic and then the edge, or go on from the edges' topology with `--api` and no `--dir`.
- `status` names the stewards to refound after a put-back. Those are the ones that had most of their members declared, counting every set of members within the snapshot's `max_ttl + lease`.
- Unless an edge is named, a command that finds one cut off tries others. Nodes whose addresses refuse connections are shown as down, and no advice takes an `unasked` one for gone.

## Time

- A node runs on a stopwatch that NTP does not slew and that counts sleep, and believes its wall clock only when its peers agree, for which some peer must be within a round trip of 170 ms. Stopwatches may drift by 500 ppm, which is as much as Linux corrects. Each node measures its own while peers answer, which takes 10 s, and allows for more if it finds more. `headroom status EDGE` and `headroom_clock_drift_ratio` show the result.
- If an edge's wall clock is the faulty one and no peer has confirmed its time for 10 s, that time may gain up to 4.3 s in an hour, and its capacity stays held for that too.
- An ended id stays dead for a minute. One that was released in the last two seconds before a reboot, or while the edge was cut off, gets a fresh minute from the start.
- If every machine was frozen, the time catches up once all of the wall clocks but one are right.

## Starts and disks

- While home answers, a running edge stops sending to a backup that has been silent for 10 s, and tells home where it stopped. A start that finds a log at least that long does not wait for that backup. A copy that you have given up is taken later only if no other reaches as far as the log that was kept.
- An identifier speaks against the disk only if it was read both times and differs, and the cards do only if none is left. A running node records any change within a second.
- On a trusted disk the edge writes each record twice under one sync, so a start repairs one lost write. A sync of more than 16 to 64 KiB is followed by a second one instead, and a loss there causes a break.
- A running edge checks its boot mark every second, and writes it again if it has been removed.
- The logs leave the last MiB free, do not count blocks that are kept for root, and take an exhausted disk quota for a full disk.
- Nodes, commands and the Go client try all of a name's addresses, and keep its last answer while name servers are slow or dead.
- Each change of the topology moves backups out of their edge's region. An edge always keeps one that runs, so its second moves at a later change.
- The disk holds room ready for compacting the log, and a start that cannot afford a new compaction finishes the last one.
- A node that cannot save a plan within 2 s counts as having a stalled disk. One that is too far behind gets the whole plan, and so does every node once in 256 versions, or when the changes add up to a quarter of it. From about 2,000 edges on, an edge of a network with steward machines keeps the other edges' paths only on disk.
- A clean stop hands over its stewards, and waits up to 2 s for a majority of their other members, or 6 s while a moved member rejoins. It then syncs a close record, sends that to the backups, and offers its slack. The stewards take the offer after 5 s unless a new run has reported, and lower its horizon to its last expiry.

## Credentials

- A node that gets no topology from a steward machine takes what most of nine edges, and at least two, offer. So that many keys together can still change it. If every steward machine has lost it and too few edges have it, give the machines new folders with `cert issue`. Do the same for a wiped machine whose folder names no node that has it.
- `cert renew` and `cert issue` first ask up to 12 nodes, in case the cluster's folder is an old copy. They take those nodes' revocations, and refuse if those show a newer CA.
- Edges log refused calls, at most one line in 10 s for each token.
- A folder that has lost only `ca.key` still follows the cluster, but `apply` adds no edge from it. Replace the CA. The folder of an edge that was added meanwhile gets its certificate from `cert renew`.

## The judge

- A group counts once on each link for each edge, at its highest rate. A reservation that is moved leaves its old links at the time in its event, and joins the new ones when its client hears of that.
- Admits and releases that a lost disk took before a [backup](../docs/concepts/recovery.md) had them are counted apart. The edge must answer `data_loss` for such an admit, which stays live until an operator ends the fence. One that was over 100 ms old at the crash fails the run, unless another fault hit that edge or two others after its answer, and between 5 s before the crash and the read. A clean stop or a loss of power may lose nothing.
- **With classes, groups and options.** The 95% is of the capacity and of each limit that binds the request's class. A link on which its group already flows needs no room. One option with room makes a rejection false. A path with a link down is judged by its protection.
- **Admitted on retry.** Out of all false rejects, including those whose reason called for no retry.
- **A refill.** An extra, from edges without faults. The longest shows how soon refills resumed after a leader was lost.
- **Focus link, hot edge.** The link that refused most, and the edge on it that the scenario names or whose demand grows most.
- A part times everything on its monotonic clock, and measures its error against the judge's. A link counts as overbooked only if it still is with every reservation shortened by that error at both ends, so skew cannot fake a violation. The report also gives the peak with them lengthened.
- `benchmarks/fleet/targets` prints runs side by side, and `benchmarks/floor` times a wake-up and sync alone.
