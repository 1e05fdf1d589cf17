# One cloned or restored member, in a steward of any size

[cloned-members.md](cloned-members.md) made one clone safe among five members. Seeds then failed in smaller stewards, and each failure was answered with a
restraint on chaos: not of two voters while one may hold a commit alone, not to a roster whose members have since lost their disks, not during a change of plan.
Seed 8098405 failed in spite of them. Restoring one machine is an ordinary action, so this entry removes the causes.

## Three causes

| What happened | Cause | Now |
| --- | --- | --- |
| Seed 8098405. One of two voters was reported gone, came back from an older disk, and acknowledged its own removal. The other then lost the tail of its log, found itself the only voter, and led. | A pair could shrink to one voter, who asks nobody. | A leader does not remove one of two voters, unless the cluster is down to one edge. |
| Seed 30002623. Of three voters, the leader and the one that was leaving committed the removal. The leaver discarded its log, and the commits were on one disk. | The leaver's ack counted. | It counts only once most of those who stay have the entry. |
| A snapshot names a roster of one, or members who have since been replaced and wiped. | A probe ended when everyone it knew of had answered, even if none had anything to tell. | Unless more than a minority answer with data, the probe asks every active node. |

The canvass is rare, so it may be dear: it needs all the nodes, or `attest`. We weighed simply waiting whenever too few answer with data. That is safer, but
three virtual machines that come back from a power loss with one disk dead would then need a command, although every member has answered.

A steward's only founder must not canvass, or an edge that is being added and has yet to start would hold it up. It is excused if its process
was running before the founding was ordered, since no other state of its disk can then have founded the steward.

A member of a pair that had been put back used to discard its replica when a heartbeat showed it. Two voters cannot replace one, so that cost a refounding.
Its vote floor already covers what it forgot, so it now only starts a new term. The leader says that the group is a pair, because the member's own roster may be as old as its disk.

A disk that is put back within one boot is contradicted by the boot mark, and its replica was discarded at the start. The independent fault check found that this stopped
a cluster of two, although the same fault across a reboot did not. Such a replica is now kept there, and recovers only from a partner that needs no recovery. If both were put back, both discard.

The first version of the second rule waited for ever if one of those who stay was gone, in 2 of 6,000 seeds. It no longer waits for such a member.

## Letting one of a pair restore the other, which lost

Every commit of a pair is on both disks. So when one is wiped or moved, the other can send it a snapshot to start again from under its old id, and
no refounding is needed. We built that. [experiments/pair/restore.patch](../experiments/pair/restore.patch) applies to b7c47d2.

- Seed 30010046 replaced both machines in turn, and the two old ones went on together. We closed that, with a leap in the incarnation that an old disk can recognise.
- Seed 30015915 left an old machine of one member running unheard, and then wiped the other member. The old machine restored it from a stale ledger.
  An empty disk cannot tell that machine from the true survivor, so we found no rule for it.

That is 1 seed in 6,000, and without the restoration the same faults only cost time. It is an automatic refounding, with the same flaw. So a cluster of two
still needs `refound` when a member's replica is lost or copied.

## Most members cloned while their originals go on

Take members A to E, where A, B and C share a hypervisor, and three histories.

1. D and E go dark, and A, B and C run on. They must go on granting, since any three members keep a steward.
2. The hypervisor loses power and comes back. A, B and C start without proof beside D and E, and must bring the steward back by themselves.
3. The hypervisor is cut off, and copies of A, B and C start beside D and E.

In the third, the originals see exactly the first, and the copies, D and E see exactly the second. Proofs do not separate them: the copies lack one just as the
rebooted machines do, and a closed disk can be started on both sides. So both sides have a leader, and one of the two ordinary cases would have to pay.

| Option | What it costs | What it gives |
| --- | --- | --- |
| When most members start without proof, fence the pools as a refounding does | After any power loss of most members on untrusted disks, no edge gets quota on those links until `fence end`. | Safety until the horizon only. The old side keeps renewing, and then reclaims the others' quota. |
| A leader grants only while it hears most of the fleet | A cut-off home region of two loses its refills, and every grant needs a lease from many edges. | Nothing, if the old side is the larger. |
| Seven members | Two more replicas, and one more ack for each commit. | It moves the line to four clones. |

We built none. The case adds nothing to a limit that the design already had, of two members put back while a third is silent. To its peers, a clone is a disk
put back to the moment of the copy. Two copies recover beside D and E while C is silent, so the harm is done before the third starts. An emptied disk
likewise tells no more than a silent one. The smallest limit is therefore this: **two or more members are cloned, put back or emptied at once, at least one of them
unnoticed, and with the silent members they are a majority.**

## A steward with one member

It has no witness. That is so in a cluster of one, and from a founding on one edge until a second has joined. A disk from that time is a whole fleet put back, although
the canvass catches it if its plan names any node that has joined since.

A lone edge in doubt could fence its links whole, which would cover a clone or a snapshot until the horizon. We left that. The edge's own fence already
covers most of a link that it has to itself, and the rest is all that it can admit from after a power loss.

## A clone during `apply`

No change was needed. A node adopts a plan only once the Arbiter has committed it, and `apply` reports success only then, so the plan is on a majority of its members.
`TestAPlanSurvivesACloneOfTheLeaderThatIsApplyingIt` gives the plan to the leader alone, cuts it off and starts an older copy. Chaos now replaces machines while a plan is
on its way, and may lose every saved copy of the plan while the Arbiter keeps its majority. A plan is lost only with that majority, and `refound` asks about that.

A plan that refounds the Arbiter has nobody to order it, and begins on one node. In about 1 seed in 10,000 that node was replaced before it could pass the plan on. Nothing had
come of the plan, since a steward needs most of its founders, but the simulated operator never tried again. It does now.

We nearly named each refounding of the Arbiter for its date, so that a retry after a lost attempt would outrank it. But a later attempt that was stranded on a dead
node would then outrank every change made since, which is worse than two plans that differ only in their founders.

## Founders that lose power

A disk founds only the stewards that were ordered after its history began, and every start in doubt began a new history. So a founder on an untrusted disk that
rebooted before the plan reached it never founded its steward. But a replica on that disk is believed after a probe, and having none is only an earlier state of
it. Now only evidence against a disk begins a new history. Chaos no longer refounds a steward unless some data was really lost.
