# The largest atomic batch deposed its leader

**Found by** a model tester, who sent a paired edge 1,000 `Reserve`s with eight options each, on paths of 64 links with seven class limits.

**How it showed.** The edge heard nobody for 0.4 s to over a second, and past 0.6 s its standby took over.

**Cause.** A batch is one step, and only a listed tenant's had a bound on its work. This one weighed four million links and limits.

**Fix.** The default tenant's batch may weigh 131,072, and is refused as soon as it passes that. That leaves room for 1,000 operations with eight options on 16 links and limits.
A batch cannot be spread over steps, since its trial changes the real book. Sending beats from within a step would keep the lead, and still hold up every caller.

**Cost.** A caller must split a larger batch. On a busy machine, another caller waited 0.05 s beside the batch that is now refused, and 0.08 to 0.12 s beside one of 250 operations that is just within the bound.

**Test.** `TestAnAtomicBatchMayWeighOnlySoMuch`.
