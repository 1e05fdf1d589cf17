# Atomic batches did not fall back

**Found by** model testers, on real processes of f3e7481d.

| How it showed | Cause |
| --- | --- |
| Two parts with the options 60 and 10 Mbps got `LINK_FULL` for good, on an empty link of 100. | A part's options were weighed without what earlier parts took beyond the quota. |
| A raise of a call's sound and picture was refused, although the link had room for both. | The whole batch was weighed in its least class, which denied the sound its standby. |
| On an overloaded link, 1 in 499 batches was refused although each part ended with its present terms. | The sum was put to the shedding again, after the options had been picked. |

**Fix.** An option is weighed by the batch's running total, exactly as the whole is, and its verdict stands for the whole. Each class's parts draw on that class's standby.
What a part frees of a reserved band goes back to that standby. Before, a later part of a lesser class could take it, as a tester had suspected.

An earlier part's best option can still leave no room for a later part, on a link or under a tenant's or owner's limit. The batch is then tried again with that part's next option, and so on in order.
This stops after 128 parts in all, since a batch is one step and the search can be exponential. That covers two parts with any options. A batch of over 64 parts gets one trial, in which each part takes its first option that fits.

**Cost.** A small batch that is rejected can take as long as one of 128 parts.

**Tests.** Those of internal/core/edge/atomic_options_test.go.

A second model reader compared the planted half batch with its earlier form. It plants the same fault under the same condition. The search itself [had a gap](a-batchs-search-skipped-the-part-in-its-way.md).
