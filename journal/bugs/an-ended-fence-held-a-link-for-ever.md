# An ended fence held a link for ever

Found by a model tester of [the fix for forgotten links](a-forgotten-link-returned-unfenced.md), on real processes.
A fleet went back to before a link was forgotten, was refounded, and got the link again without its old holder. After `fence end` of that edge, 87.5% of the link read as reserved by it, also once everything had expired.

`fence end` makes a running edge's fence its quota. This edge had no share of the link, so it never returned any, and each renewal of its horizon kept the quota. f3e7481d did that if the link got its old number. Arrears extended it to every number of the same steward.

**Fix.** Such a fence is *stray*: its edge is not told of it, and it lasts until its deadline, or a forfeit. An arrear is stray from the start, unless its amount is unknown. Of any other fence, the part on links that neither the plan nor the edge knows it to hold becomes stray at `fence end`.

Freeing the amount was the other option. But the edge lists its restored reservation on whichever link has the old number, while the traffic is on the link with the old name. An operator would hardly notice that, and the link would be overbooked.

**Cost.** The amount stays frozen until the old books' horizon, although `fence end` has succeeded. `headroom link` shows it. Two fields, from feature version 7. Before `finish-upgrade` the old behaviour stays.

**Test.** `TestAFenceByNameOutlastsTheWordOfARunningEdgeAndThenLapses` and `TestADebtOnALinkThatItsEdgeDoesNotKnowNeverBecomesQuota`.
