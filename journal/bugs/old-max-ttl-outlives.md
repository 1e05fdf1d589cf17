# The highest `max_ttl` that a cluster ever had counted for ever

Model testers found it: the case `operator/old-max-ttl-outlives`. After `max_ttl` had gone from 30 s to 2 s and 35 s had passed, a refounding fenced an empty link for 33 s, where `status` said 4 s.
A network that went from `4h` to `90s` would have waited four hours after every refounding and in every doubt. `Plan.Reach`, the greatest `max_ttl + lease` of any earlier version, only grew.

## The fix

The plan has a date, `ReachEnds`, after which a refounded steward's fences and a doubt go by the present limits.

The date cannot be part of the change that lowers `max_ttl`, which was the first idea. A steward that is cut off with its edges never hears of that change, and agrees long horizons for as long as the cut lasts.
Refounding it afterwards would fence too briefly, and overbook. So `apply` sets the date by a second change, and only once it has seen that every node and every steward's ledger has the first.
The date is the old reach from then, by the later of the operator's clock and an edge's, and no earlier than any account's horizon. Any further change of `max_ttl` or `lease` clears it, and so does a
command of an earlier release, which drops the field. Both only make waits longer.

Tests: `TestAnEarlierMaxTTLCountsUntilItHasLapsed` in the simulator, for both sides of the date, and `TestAnEarlierMaxTTLIsDatedOnlyOnceEveryNodeHasTheLower`.

## Cost and limits

- Lowering `max_ttl` or `lease` takes two versions of the topology.
- While any node is dark there is no date. `apply` says so, and a later `apply` of the same file sets it. That is also the way for a cluster that lowered its limits under an earlier release.
- After a second lowering the highest value ever counts once more, for its own length.
- An edge that starts in doubt from a folder with the old topology doubts for the old length.
- Which fences count as earlier, and a new leader's guess at when an edge was last heard, still go by the highest value.
