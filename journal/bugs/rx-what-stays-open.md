# What stays open in Rx

**Found by** model testers, and while [Rx was redesigned](../rx-acts-on-the-edges-record.md). Each has a row and a test in [the known issues](../../docs/known-issues.md#rx-calls).

| What | Why it stays |
| --- | --- |
| A fenced edge refuses a lowering, which f3e7481d granted without recording it. | A gateway could grant it and write it later. But a raise back to the old rate looks like a refresh to the other gateway, and the later write would undo it. |
| A peer that does not count its requests can be refused a lowering. | Its request looks like one that was overtaken. |
| An admit that no gateway answered leaks. A load of 11,558 calls under 12 rounds of faults leaked three, after a gateway's crash. | Neither gateway can tell that the other has not granted it. |
| An unanswered raise stays booked. | Another gateway may have granted it without a write. |
| An ended call gets an abort. | Of 14 that were traced under that load, 11 came from a gateway that had been killed and started again, most for calls that ended in its last 200 ms. Three were for calls that ended at the other gateway just after an edge's restart, presumably unmarked. Such a release looks like a stranger's. |
| A program at a peer's address passes for it. | That needs TLS. |
