# A renumbered port kept its alarm

**Found by** a model tester, who ran the manual's rules in `promtool`. [The fix for a failed scrape](a-failed-scrape-ended-an-outage.md) had caused it.

**How it showed.** A port came back from a cut with another `ifIndex`, as it can after a card is swapped. The alarm still fired 30 hours later, so each repeat would have brought the outage back.

**Cause.** The rule kept the last word of each series for ever, and any changed label makes another series.

**Fix.** It keeps one word for each circuit and router. One end's "up" still cannot clear the other's "down".

**What failed.** The first try dropped the old series while the router had a new one, with `unless on (circuit, instance)`. The next failed scrape within a day brought the old "down" back, since `last_over_time` passes over a series' end.

**What remains.** A circuit that is renamed or removed while it is down, or whose router changes its address, never gets that word. It looks the same as a router that is silent, so the manual says how to forget it.

**Test.** `TestTheManualsRuleClearsAnAlarmOnlyOnTheRoutersWord` has a port that changes its number.
