# A steward that had forgotten was believed

Model testers found it: `ka2-lone-steward-put-back`, `ka2-while-stewards-move` and `ka1-one-put-back-one-wiped` in the `known` cases, and `put-back-by-region` in the `operator` cases.

**How it showed.** One edge held 900 Mbps of a 1 Gbps link. The steward's only machine was put back, cloned or re-imaged, or its three were put back together, and another edge was granted up to the whole link again. `status` showed nothing.

**Cause.** Only replicas were asked what had been committed. The edges knew, and both sides hid it: the steward clamped a report to its own quota, and the edge kept the higher total in silence.
We had written the case off as "nobody is left to notice", and kept chaos away from it.

**Fix.** The edges bear witness. [forgetful-stewards.md](../forgetful-stewards.md) has the design, the options and what is left. The steward then has no leader, and `status` says that other nodes remember more than its replicas, and names `refound`.

**Tests.** `rig/forgetful_test.go`. Each of seven parts was taken out in turn, and some test failed each time: the witness, its note in the log, its place in the boot mark, the probe's question, the leader's check, the count of declarations and the drain.

**Cost.**

- When most members start without proof and one of the edges that they ask is dark, the election comes up to a second later. With all edges up it takes one more round trip, and up to 64 handshakes for each member.
- A steward that was put back needs `refound` even if it had forgotten only a renewal.
- Declaring most of a steward's members put back within `max_ttl + lease` needs `refound`, also if their disks were sound.
- An edge's log has a new note, and the ledger two new operations and three fields. Older data opens unchanged, and has no witness until the edge's next promise.

**Wrong guess.** The first version asked a dark member's node a second time, as an edge, and every answer from an edge restarted the wait for that member. A cold start beside one dead machine took a second, where 120 ms is tested.

**Chaos.** It now puts back all of a steward's members, or its only one, once the other faults have ended and provided that some edge remembers more. Among the other faults it still puts back only a minority, since
those may silence or wipe every witness. It also still clones no lone member: see the end of the design's entry.
