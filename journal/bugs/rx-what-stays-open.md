# What stays open in Rx

**Found by** model testers, and while [Rx was redesigned](../rx-acts-on-the-edges-record.md). Each has a test, and is in [the known issues](../../docs/known-issues.md) or [the limits](../../docs/concepts/limits.md).

| What | Why it stays |
| --- | --- |
| A second gateway refuses an update while the edge takes no changes. | The edge is all that two gateways share. If both granted what it cannot record, [one could undo the other's grant](rx-granted-an-update-that-the-edge-rejected.md). |
| Kamailio hung up on a late answer above what is booked. | We argued that it cannot ask for an answer in an `ACK`. That was wrong: it can, [through a shadow call](../a-shadow-call-for-kamailio.md). |
| A peer that does not count its requests can be refused a lowering. | Its request looks like one that was overtaken. |
| An admit that no gateway answered leaks. A load of 11,558 calls under 12 rounds of faults leaked three, after a gateway's crash. | Neither gateway can tell that the other has not granted it. |
| An unanswered raise stays booked. | Another gateway may have granted it without a write. |
| A call that ends at the other gateway, while its edge [takes not even the mark](an-ended-rx-call-got-an-abort.md), gets an abort. | The mark on a gateway's release is a change, and without it the release looks like a stranger's. Putting the release off would keep a fenced edge from coming to fit, and sparing the abort would leave a stranger's victim unbooked. |
| A call that was admitted or changed in a lost tail is aborted. | The same tail may have held its end at the other gateway, so reserving it again could book an ended call for its lifetime. The gateway would first have to ask the peer, with a Re-Auth-Request, and keep each call's terms in its file. This is argued, and was not tried. |
| A program at a peer's address passes for it. | That needs TLS. |

A second reader notes that the lost tail's row says *Not built* because a fix is known, the Re-Auth-Request. Nothing shows that it is impossible, and no code has tried it.

**Since then.** [A note on Release](../a-note-on-release.md) and [a Re-Auth-Request](../asking-the-rx-peer.md) were built, and so was TLS. The second entry has the attempts on the unanswered raise and the lost tail.
