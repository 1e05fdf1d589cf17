# Making the model small enough to check

The model had to be exhaustive, run in CI with a variant for every removed rule, and follow the code rather than an
idealised protocol. Spin was chosen because it is one Debian package; no other checker was tried.

| Version | Result |
| --- | --- |
| Absolute times 0 to 3; the leader's working ledger beside the committed one; four kinds of delayed message | stopped after 100 s at 24 million states |
| Times kept as what is left of them; delayed standings dropped | stopped after 100 s at 18 million |
| One ledger | 6,241,176 states, complete, in about 30 s |

Three choices made it fit.

- **One edge.** A second edge only ever takes what is in the pool. So the property is that this edge's live
  reservations fit in what the ledger holds for it, and the pool is taken to be spent.
- **Relative time.** A tick lowers every deadline. This also removed the bound on time.
- **One ledger.** An operation that the edge cannot hear of until it commits might as well happen at its commit. The
  cost is that `NO_COMMIT_FIRST` is an added step (announce a grant that is never committed), not a removed guard.

## A pass that meant nothing

The first run with one ledger passed with no errors, and 6 states. Removing a guard had left a nested `else` at the
head of an option, where Promela weighs it against the outer options too, so the edge could never check in. Hence
`REACH`: the script fails unless the model can admit after a fence, a reclaim and a return.

Breadth-first search gives the shortest counter-examples, but the script took 80 s with it, and `REACH` alone stored
34 million states. Depth first, the script takes 30 s.

## What it found

No fault in the rules as the code has them. It did show that both clocks are needed, each for its own case: the
stopwatch when a leader's wall clock is ahead at the reclaim, and the wall clock when it was ahead at the renewal.

The check that a reclaim names the horizon it saw has no switch. The ledger tests the deadline itself when it applies
the entry, so in the model that check would decide nothing.

Reading the code in order to model it found a gap outside the model. A report carried the log position saved when it
was built, although a return in it rested on a later frame. The steward then witnessed too early a position, and a
disk rolled back to it would have passed as current.
