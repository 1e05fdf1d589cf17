# The audit counted an id as live between two of its uses

Two runs of `cabinets` on a starved machine gave `revived` and, 16 times, `unbacked`. [Their records were lost](../the-first-check-of-0.9.0.md), and the guess was that a deposed leader had shown old books.

**Trying to see it again.** Four runs were starved by putting two trials on two shared cores, where answers took up to 41 s. In a fifth, some edge was frozen for 2.5 s of every 3.5 s without the judge being told, which is the best chance for a deposed leader.
None gave `unbacked`, so the guess has no support. One gave `revived` six times, and its stories show the cause of both:

| Second | Call | Answer |
| --- | --- | --- |
| 60 | Reserve | Admitted until 66 |
| 100 to 120 | Get | Not found |
| 121 to 132 | Reserve | Admitted until 137 |

**Cause.** The load tries an id again up to 50 s after its end. Starved, it took over a minute, after which the id is free. The judge counted that minute from the Get, and so said `revived`.
It also took both admits for one reservation, live from 62 s to 137 s. Whenever the edge held less than that in between, it would say `unbacked`, once for each edge and link.

A record of just that story, written by hand, gives both verdicts. So the audit was wrong in this way, and the lost runs had the `revived` that goes with it. That it explains all 16 is likely, and cannot be shown.

**Fix.** An admit that comes over a minute after an id's last expiry and last release begins a new story. An earlier one is still `revived`, and the second use must be backed like any other. `starts_test.go` has all three cases.

## A trial that lacked its evidence

`trio` wanted the original of a cloned edge to admit. The original is silenced first, and can admit only until its horizon, 10 s later. Giving the clone its address takes an `apply` while the paused edge may be a leader, which took 2.7 s in a good run, and has no bound.
That race is the likely cause, though the failed run's record is gone. The new trial `trio-clone` has a horizon that outlasts it, and demands that evidence. `trio` keeps its script, and no longer demands it.
