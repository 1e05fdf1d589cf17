# A trusted clone of a lone member granted twice

**Found by** a model's reading of [the rebuild](../second-reading-of-the-rebuild.md), and shown on real processes by a model tester.

**How it showed.** The only steward machine granted a link to one edge in a partition. A copy of its disk from before then started on the other side, and two edges listed 1,830 Mbps on a link of 1,000.

**Cause.** A member on a trusted disk makes do with a majority, and a lone member is its own. So it gave the other nodes only a second to take its bar. Chaos had stopped cloning such a member.

**Fix.** A member that needs a bar takes no credit for its disk, and waits for every node. Chaos clones trusted lone members again.

**Cost.** If a steward's only member reboots while a node is dark, it has no leader until that node returns or an operator runs `attest`. Nothing that it can hear tells that from the clone's history. A stolen edge can hold it up in the same way. Stewards with several members, and a cluster of one, are as they were.

**Tests.** `TestALoneMachinesCloneWaitsForEveryNode`, and `TestABoundOnlyMemberNeedsEveryNodeToAnswer`, which had asserted the opposite. Four stories in which a lone machine went on beside a dark or lying node now give it the operator's word.
