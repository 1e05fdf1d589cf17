# Seven power losses fence off an almost empty link (open)

**Found by** a model, in the simulator.

**How it shows.** An edge has a link to itself that is 1% full, and loses power again and again within one horizon. After the seventh loss its one session cannot renew.

**Cause.** The edge keeps [lean slack](../surviving-doubt.md): about 55% of what the fences leave, however little it uses. Each loss fences all of that, so the room falls by over half each time.

**Why it is open.** The fence cannot be smaller than the quota, since the lost run may have spent it all. `fence end --keep-restored` or `trust_disk: true` avoids it.

**An attempt, undone.** Behind a fence, `soleBand` held the slack to twice what is in use, or 3% of what the fences leave. These are single runs in the rig, with sessions of 1% of the link.

| | The session lapses at loss | New sessions that a cut-off edge admits after one loss |
| --- | --- | --- |
| As it is | 7 | 23 |
| With the attempt | 18 | 2 |

That only puts the lapse off, and every single power loss would pay for it for a whole horizon.

**No slack removes it.** After each loss, two histories leave the same disks. In one, only the power failed. In the other, the edge was cut off, released the session, admitted another in its place and was put back.
So each loss must fence at least what the sessions use, and a hundred fill this link even with no slack at all.

**Test.** `TestKnownIssueSessionsLapseAfterManyPowerLossesOnAnAlmostEmptyLink` in `lab/sim/rig`.
