# A batch beside a fence fetched no quota

**Found by** a model tester of [renewing in part](../renewing-in-part.md), on real processes. That change caused it, and no release had it.

**How it showed.** After a break, 45 of an edge's 70 sessions were barred by its uplink. On another path, over a shared link of 20 Gbps that was nearly empty, an atomic batch of 1 Gbps got `CATCHING_UP` 40 times out of 40. A single Reserve of that size was admitted at once.

**Cause.** Where some use is excused, a batch, or a raise of a reservation that is not covered yet, had to fit the quota that the edge already held. That test comes before the policy's, and only the policy asks for more.

**Fix.** A change is left to the policy if the share has quota for all that is not excused, and nothing excused becomes covered. The covered use then stays within the charged use, so slack suffices.
A batch is judged by the share as it found it. What it frees of a share that was short is no slack: without that rule, the edge's own invariant stops it.

**Cost.** None. A change that covers or releases sessions which another link bars must still fit the quota in hand. Releasing them first helps.

**Tests.** `TestALinkWithRoomFetchesQuotaBesideSessionsThatCannotRenew` fails without the fix, and `TestABatchTakesNoRoomFromTheUnconfirmedSessionsThatItReleases` without the rule for batches.

**A second model reader** found the rule sound: once a batch has released excused use, its later parts must fit the quota in hand. Eight random runs on real processes, with batches beside excused sessions, crashes and `fence end`, overbooked nothing.
