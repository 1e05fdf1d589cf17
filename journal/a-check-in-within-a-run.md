# A check-in within a run gave back what had been returned

## The problem

Chaos seed 12000047322 failed as `outlasts`: an edge held 21 kbps that the ledger did not hold for it. The invariant showed it in the step of the commit, with nothing overbooked yet.

1. A steward's leadership passed to a node that had joined in a plan which the edge did not have yet. The edge marked that node as its leader.
2. The edge returned all its slack. The network held that report up, and the process crashed.
3. The next process had the proof "same boot", so it continued the run. But it took a marked leader beyond its plan for a damaged mark, and dropped the whole account.
4. It checked in, and got the ledger's totals, which lacked the return. A check-in shuts out earlier runs, and this was the same run, so the late report then counted.

Release f8b4096 has the same condition. Any amount could have been spent twice in this way.

## The fix

The leader is only a hint, and the totals are a fact. The account is now resumed in any case, and only the hint is dropped. No other condition there can drop an account whose totals still count:
each of them means another run, another generation, or an epoch in which nothing has been returned.

Giving each process a run of its own would also have closed this. But then a crash would need a check-in, and a cut-off edge could not go on.
