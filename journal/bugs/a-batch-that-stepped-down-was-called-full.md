# A batch that stepped down was told that it did not fit

**Found by** a model tester, who read the second search that [a rejected batch gets](../atomic-batches.md#choices-that-a-request-can-do-without).

**How it showed.** An `Ensure` offered 300 Mbps, which it had, or 50, and a `Reserve` after it fitted only beside the 50. The batch lacked only quota, and got `REASON_OVER_LIMIT`. A repeat 0.3 s later was admitted. 0.9.0 said `REASON_QUOTA_ON_ITS_WAY`.

**Cause.** The second search leaves every such `Ensure` as it is, and its answer replaced the first. But a choice that a part can do without may be what makes room for another.

**Fix.** If the first search lacked only quota and the second finds no room, the first is made again and answered.
Keeping the first answer would be cheaper, but the policy would then have heard last of a request that no quota can help. Letting the second search step down would miss an option that leaves the link.

**Cost.** A third search, for such a batch alone.

**Test.** `TestABatchThatStepsDownAndLacksOnlyQuotaIsToldSo`.
