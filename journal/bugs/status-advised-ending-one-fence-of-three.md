# `status` advised ending one fence of three

`TestStatusAfterAPutBackListsNoRetiredEdgeAndCallsNoEdgeInDoubtOK` failed once in CI. It puts three edges back, refounds their stewards, and runs the first `fence end` that `status` advises. Only one edge got an order.

Printing the status at that moment showed why. In 9 of 84 runs it advised a command for one edge, in one of two ways:

- Fenced edges that admit nothing and those that admit something were two problems, each with a command for only its own edges.
- Two edges were still waiting for home, and did not count as fenced yet.

So an operator could need two commands where one is promised. Both problems now give the same command. It covers every edge that needs an order, and every starting edge that a refounded steward awaits. The test is unchanged.
