# What an edge has not heard

Two chaos seeds failed with `over-granted`. In both, an edge took having heard nothing for there being nothing.

## An order that ended a fence nobody was shown (seed 5004004690)

A process that goes on in the same boot is ready at once, but keeps no list of its fences. Until a steward spoke it showed restored
reservations and no fence. So `fence end` asked about no fence and named none. The statement arrived before the order did, and an order
that names none means the latest. That freed bandwidth which the operator had never attested to.

- Refusing every order that has a `start` and names no fence would break programs which use that documented default.
- Not being ready until the fences are heard would fail the health check of a cut-off edge that admits correctly.
- We chose to mark the `start` that GetEdge shows while a steward is unheard, and to refuse an order that brings such a start back.
  The start already exists to tie an order to what was shown. A request with no `start` is as it was.

## A retired edge that vouched for dropped reservations (seed 5010011431)

An operator freed a dark edge's quota and retired it. It came back, learnt the plan, lost power and started again. Under that plan it had
no account, so its run counted as checked in with every steward, and nobody told it of the forfeit. It listed its old reservations as confirmed.

The daemon already exits when it starts retired, so only the simulator could get this far. The core relied on that without saying so.
A node that starts retired now answers every request with `unavailable`. One that is retired while it runs is left as it was, since it keeps its accounts.

Each has a story in `internal/lab/sim/rig/unheard_test.go` that fails without its fix, and both seeds pass on their build with the fixes.

## A steward that had never heard of the edge (seed 13000007893)

This one came later, as `revived`. A run acknowledges the Release of an unknown id only once all of its stewards have checked it in, so that any other run from the same log must meet one that knows.
A plan then gave the edge a path with another steward. The disk was put back to the closed log, and the next run reached only that steward and the backup which had missed the first run. It admitted the released id.

A steward with no account for the edge is no witness, just as a refounded one is not. A run that is not yet confirmed now checks in with such a steward only after another has checked it in,
or once both backups or all of its stewards have answered. Under the first plan no steward can be new, so a cluster's first start waits for nothing more.

Logging the stewards of each run would be exact, where this still trusts an edge whose stewards have all been exchanged within the minute for which an id stays dead. It was not built: it needs a new
record, and such a run could then never be confirmed with one backup dark.
