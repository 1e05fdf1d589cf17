# A batch's search skipped the part that was in its way

**Found by** a model tester, who compared the answers to random atomic batches on real processes with every choice of their options.

**How it showed.** The first part asked for 60 or 10 Mbps of an empty link of 100. The second asked for 50 of that link or of a full one. The batch got `LINK_FULL` for good.

**Cause.** [The search](atomic-batches-did-not-fall-back.md) tried other options only for parts that took some of the link which the rejection named. But a part that fits nowhere is rejected for its last option.
A part can also be in the way by staying on a link that it could leave. And if the last option's link was down, there was no search at all.

**Fix.** Those parts are still tried first. If that fails and any other was left out, the search begins again with them all, within the same budget. It also follows a part with several options whose last is barred.

**Cost.** More rejected batches use up that budget of 128 parts.

**Test.** `TestABatchFallsBackWhicheverLinkItsRejectionNames`, whose three stories all failed. Of about 9,000 random batches, 3 were refused for good before, and none afterwards.
