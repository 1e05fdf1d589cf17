# A replica judges its own disk

## The problem

With one steward machine of three dark, a reboot of another stopped every steward until `attest`. A recovery probe needs enough answers to block every majority, and one answer is too few.
That was bearable while a rebooted edge could start from its backups. Now it waits for its home, so the same reboot would stop edges too.

The replicas also leaned on their node's edge for ten facts, and waited up to 5 s for it to read its backups. An edge now reads those only once its home has a leader, and a steward machine has no edge.

## What a start decides

| The log is | The replica |
| --- | --- |
| Proven by the boot mark | Goes on at once. |
| On a bound disk | Probes as before. After 1 s a bare majority is enough, once the steward's edges have answered or have had 1 s to. |
| On a disk that stayed on its machine, but is not trusted | Probes as before. |
| On a copy or a changed machine | Is set aside. It keeps its data, and rejoins empty once the others have a leader, or goes on after `attest`. |
| Declared put back, damaged, or older than the boot mark | Is discarded, as before. |

[An earlier trial](trusted-replicas.md) of trust was taken out because it narrowed an assumption in silence: a trusted disk that goes back, beside a dark majority and silent edges, loses commits.
That is still so. It is now what `trust_disk: true` says, and `init` makes the operator say it.

## What the plain rule missed

Each of these has a test in `replica/bound_test.go`, which fails with that one line taken out.

| Left out | What happens |
| --- | --- |
| The edges are asked before a bare majority goes on. | A disk that was wrongly trusted gives two leaders in one term. |
| The term of an edge's entry counts as heard. | The replica would acknowledge a deposed leader. |
| A bare majority may lower a vote floor. | A floor from an entry that only a dark member has leaves the other two without a leader. |
| A bound founder that has held no entry keeps its place. | It takes itself for a lost disk, and the majority is gone. |
| A member that answered as set aside is asked again. | `attest` on that member does not free the one that waits for it. |
| A doubt outlasts its start (`unproven`). | A folder that was set up again, or put back while untrusted, passes after one more reboot. |
| So does the floor of such a start (`Owed`). | A bare majority lowers a floor that stood for forgotten acknowledgements. |

The last two have one cause: a binding speaks only for the time since the last start.

`TestChaosOnBoundDisks` mixes crashes, power losses, pauses, stalls and cuts, then leaves only a bare majority on, and demands a commit with no replica lost.

## When the edge learns that the disk went back

The edge hears that from a witness, often after its replicas have recovered.

| Option | Verdict |
| --- | --- |
| Set every replica aside | One old disk in a cluster of two would need an operator, whose only word, `attest`, would be false. |
| Count it as a `put-back` | Old disks at three members within `max_ttl + lease` would void a sound ledger, although each had been caught in turn. |
| **Set aside those that rest on the disk** (chosen) | One that joined since, or recovered from members that needed no recovery, is left alone. One of one or two voters probes again without trust. |

`put-back` still discards, where it could have set aside. The tombstone carries the operator's word to the leader, which is how declarations made in turn add up. And no true `attest` could follow one.

## An edge that went back with the members

Such an edge used to put off its answer until it had read its backups. It cannot now, since that read needs the leader which waits for the answer.

| Option | Verdict |
| --- | --- |
| Answer from the old disk | A link is granted twice in the three stories of `rig/late_witness_test.go`. |
| Read a copy before the seal, only for this | A second way to read copies, and an election that waits for a slow line. |
| Tell the backups in a message of its own, once a second | Built first. Two of those stories still failed, since their snapshot is under a second old, and it cost two messages a second. |
| **Tell them in the log's shipments** (`hearsay.go`) | Nothing waits, and no message is added. A slow copy, or backups that the edge cannot hear, no longer matter, which ends two known issues. |

It costs a shipment about 12 bytes for each steward that has promised anything since the last, and a backup one small frame in 10 s. A backup that restarts without a clean stop forgets up to 10 s of it, where its copy would not have.
That matters only if the snapshot is that young, and it is the one way in which this is weaker than before.

## A twin ends the trust

The first version let a bound replica go on after a second whatever it had heard. Seven stories of a cloned lone member then granted twice: the original met the clone's bar, canvassed the one edge that it reached, and outbid it.
The operator's word was false there, but a node that answered knew better.

A higher incarnation or bar could not simply count as evidence, since a replica used to ask before it had saved them, and a power loss left the same trace. A bound replica now saves first, which costs a start one sync.
One that then hears of a twin is `unproven` until it has recovered in full.

## A founding still needs its founders

Chaos found eight seeds in which a blackout came before some founder had finished its first probe, and the bare majority that returned never elected. We left that.
Such a disk is exactly a lost one that was set up again from `init`'s files and rebooted, after it had granted with the members that are dark. It waits for one of those, or for `attest`.

## Bars and the disk's age

These moved from the edge's log into a log of one frame, which the replicas own. A disk used to count as present for later canvasses once all of its stewards had checked it in. It now does from its first statement,
and each other steward of that plan counts as unmet until it sends one. A return from draining is read from the plan's count alone.

The edge's log used to show when the boot mark was older than the disk. Without one, a steward machine discarded sound replicas for such a mark. The new log and the mark now both count starts.

## Messages

`RaftNotice` meant six things, by which fields were empty, and `RaftProbe` two. Each meaning that is left is now a message.

The split showed a race. A test had let a node's question through because it was a `RaftProbe`. Without that, a late founder asked a member's *node*, whose answer named the members but could not say
that they had founded together, and the founder gave up its place. A node's answer is now only a reason to ask the members again.
