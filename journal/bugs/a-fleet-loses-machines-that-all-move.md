# A fleet lost steward machines that all moved at once

**Found by** a model tester, who moved all three machines and only then applied their addresses. The gateway went on with its last topology, said so, and refused a new subscriber.

**Cause.** With steward machines, a running fleet takes a directory only from those, so that a stolen edge's key cannot claim every subscriber. None was left at an address that it knew.
The rule mixed two things: where a machine is, which anybody may say, and what the topology is, which only a machine may.

**Fix.** When no machine answers, the fleet asks an edge, and takes from its answer only the new addresses of machines that it already knows. It then asks there, and requires the machine's own certificate: its id, its cluster, and no fewer revocations than the fleet knows of. An edge that lies costs one round, and the next draws another edge.

**A wrong guess.** We first held this to be impossible for a fleet with plain TLS options, which check a host's name and not a node's id. But the fleet can add a check of its own to the caller's, since the chain has been verified by then.

**What is left.** A fleet that is cut off while every machine is replaced by one with another id, and the old ones are retired, needs a restart. No certificate says that its node is a machine, so nothing that the fleet trusts can vouch for the new ones. Believing several edges that agree would let as many stolen keys claim every subscriber.

`TestAFleetFindsStewardMachinesThatHaveAllMoved` and `TestAMovedMachineMustProveItsID` hold it.
