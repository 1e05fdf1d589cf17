# A second reading of routine steps, and of the planted bugs

A model tester who had written none of it tried to break [routine steps](routine-steps.md), [the two roles](two-roles.md) and [the smaller slot](bytes-of-a-reservation.md). It found no fault in them.
The planted bugs had decayed, and the test with tiny limits showed [a bug in going on alone](bugs/an-overruled-edge-went-on-alone-again.md).

## False rejects

These are the 48 held cells of `benchmarks/grid`, with seed 1 and callers that probe. The ratio is the geometric mean over the cells.

| | False rejects a million | Ratio | Carried | Messages |
| --- | --- | --- | --- | --- |
| e2184572 | 29,879 | 1.000 | 95.70% | 11.44 |
| 094a4be6 | 30,197 | 1.000 | 95.67% | 11.40 |

25 cells have exactly the same results. The largest changes are in two small cells: one has 24% more false rejects, and one 15% fewer. The grid does not report the time of a refill, and other callers were not run.

## What else was tried

- The audit of routine steps passed over a step that itself ended the rest, although work that such a step left would wait too. It now covers those, and 70 seeds passed.
- Every method of the API was called on a real steward machine with an empty request. Such machines were also restored from a copy, wiped, powered off and declared put back. None failed.
- Edges with `GOMEMLIMIT=256MiB` were filled until they refused: with 364,000 short ids, and with 131,000 of every length up to 128 bytes. Each reservation was then modified, which gives it extra words,
  and read back after a crash and after a lost disk. All answers were right, and the highest resident memory was 212 MiB. No limit of the kernel's was in force.
- With 1.5 million, the first admit came 1.45 and 1.57 s after a crash before, and 1.56 and 1.73 s now. With a long log it was 3.0 and 4.8 s, and is 4.1 and 4.5. The machine was too busy to tell those apart.

## The planted bugs

Two stories no longer caught their bugs.

| Bug | Why its story passed | The mend |
| --- | --- | --- |
| The ledger checks no epoch or run | A trusted disk now logs its returns, so a late one changes nothing. | The story is played on an untrusted disk too. |
| A vote floor goes below a known commit | It had been caught only because a commit beat an edge's report by microseconds. That report stops the leader too. | A new story lets the edges only testify. |

Some hunts had become long, and the first guess was that chaos had grown weaker. These are the seeds, of the first 400, that failed in any way with a bug planted.

| Bug | Before: under its name, in all | Now |
| --- | --- | --- |
| The wall clock is believed | 2, 30 | 1, 47 |
| The edge checks no epoch or run | 1, 4 | 0, 4 |
| A copy of a trusted disk is trusted | 5, 6 | 1, 2 |

So the first two were always rare, and any change to the core draws their seeds anew. The third may have become rarer. The counts are too small to say, and no cause was found.

Those three, and four more that took over 100 seeds, are now caught by stories. The suite no longer shows that chaos can find them. One hunt of 132 seeds was left.

Each hunt also waited for the seeds that were under way when it had its catch. It now ends at once, and at any name that the test accepts, where it used to go on past the graver ones. Neither gain was measured by itself.
