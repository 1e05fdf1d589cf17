# A restart forgot who was flooding

**Found by** a model tester, whose [flood under faults](../trying-the-fixes-of-doors-and-shelves.md) lost a quiet tenant's events: `restarts-let-a-flood-push-out-a-quiet-tenant`. 0.9.0 has it too.

**How it showed.** With `copy_size: 6MiB`, an edge was restarted five times during one flood. The quiet tenant then read none of its 201 events. With no restart it read all. The default size would take about fifty starts or takeovers.

**Cause.** A tenant may be a sixty-fourth of the room ahead of the pace, or 1 MiB, before it counts as flooding. That count was only in memory. So each start gave the flooder a new allowance, whose volumes pushed out the oldest of everybody's.

**Fix.** Before a run makes its first volume, it takes the flooders from the newest one on its shelf. Their count runs down from that volume's time. A standby has that volume too, and a new disk has usually fetched it by then.

**Cost.** Such a tenant starts with the highest count. So if its flood was just ending, it can count as flooding for longer: two minutes at the default size.

**Test.** `TestAFloodIsRememberedThroughRestarts` failed without the fix. The script holds, with a new disk at each start too.
