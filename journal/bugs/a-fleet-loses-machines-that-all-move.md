# A fleet loses steward machines that all move at once

**Found by** a model tester, who moved all three machines and only then applied their addresses. The gateway went on with its last topology, said so, and refused a new subscriber.

**Cause.** With steward machines, a running fleet takes a directory only from those, so that a stolen edge's key cannot claim every subscriber. None is left at an address that it knows.

**Not fixed.** Only the edges could tell it the new addresses. A fleet with plain TLS options checks a host's name and not a node's id, so an edge could give its own address for a machine's.
The commands do check the id, and for them such a hint would be sound. It was not built. A restart cures it, and so do host names, or moving one machine at a time.
`TestKnownIssueAFleetDoesNotFindStewardMachinesThatHaveAllMoved` shows it.
