# Seven power losses fence off an almost empty link (open)

**Found by** a model, in the simulator.

**How it shows.** An edge has a link to itself that is 1% full, and loses power again and again within one horizon. After the seventh loss its one session cannot renew.

**Cause.** The edge keeps [lean slack](surviving-doubt.md): about 55% of what the fences leave, however little it uses. Each loss fences all of that, so the room falls by over half each time.

**Why it is open.** The fence cannot be smaller than the quota, since the lost run may have spent it all. Holding less slack behind a fence would put the lapse off, and reject more bursts. It would not remove it,
as each loss fences at least what the sessions use. That was not tried. `fence end --keep-restored` or `trust_disk: true` avoids it.

**Test.** `TestKnownIssueSessionsLapseAfterManyPowerLossesOnAnAlmostEmptyLink` in `lab/sim/rig`.
