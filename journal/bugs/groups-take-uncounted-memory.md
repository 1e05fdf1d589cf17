# Groups took memory that nothing had counted

**Found by** model testers, in the `admission` cases: `modify-runs-edge-out-of-memory` and `fibre-cut-runs-edge-out-of-memory`.

**How it showed.** An edge of 224 MiB was full of small groups on a path of 32 links. Lowering one member of each killed it after about 54,000 changes, and then at
every start. With no caller at all, a `link-down` killed one after it had moved about 117,000 of 203,000 reservations.

**Cause.** A group whose members were all alike took 80 bytes. The first member that differed gave it a tree on each link, 4 KiB in all, and it never went back.
A move lists the new entry before it takes the old one away, so even a group of one became mixed. The check in Modify guessed at which changes take memory, and
the mover and Extend had none.

## The options

| Option | Why not |
| --- | --- |
| Predict the growth, and refuse or strand | A full edge could lower nothing, and could not follow a fibre cut: a move splits every group for a while. A renewal in doubt, or a start that joins the two tables, cannot be refused at all. |
| Charge each grouped reservation for every link when it is admitted | It has to be for the longest path that a later plan could give. For 4 links alone it is 1,150 bytes on top of about 700. |
| **A form that does not grow with the links** (chosen) | A group on at most 8 routes is looked through on each change, which is up to 8 passes over a list of links. |

These were weighed by arithmetic, and only the last was built.

## The fix

A mixed group has one tree of its members' routes and rates, which is at most 32 bytes a member. That is charged at the admit, so no change of rate, release
or move of such a group needs a check. Only a group on more than 8 routes has trees on its links. They hold the highest rate of each route, and are charged as if no two
were equal: a release can turn a shared node into one of its own, and must never be refused. A group goes back to the smaller forms as soon as it can, so what it
takes depends only on its members, and a start needs what the running edge did.

What is left to take memory is a new route, a new or longer group name, and one more route for a wide group. One function, `affords`, judges those for Modify, Extend
and the mover alike. It bars an option as a full link would, so a later option that needs nothing is still taken. A move may go a sixteenth past the budget,
since a full edge should still follow its paths, and is stranded beyond that.

**Tests.** `internal/core/edge/growth_test.go`. Without the fix a start takes 57 MiB of a machine of 48, and a cut 66 MiB. The sums are checked against a plain list in `usage_test.go`, now with up to 25 routes.

**Cost.** The full edge of the first case holds 203,835 reservations, where it held 232,653 and died. Reservations without groups are as they were.

**What is not counted.** While restored members of a wide group are renewed one by one, the group is in two tables, and can take up to twice its part.

**A wrong guess.** The cases still died after the fix, and I took it for a leak. They limit the edge with `prlimit --data`, and I had built it with cgo, where each of 24 threads maps a stack of 8 MiB that
counts against that limit. The released code, built so, died in the control too. Releases are built without cgo, and no cgroup counts such stacks.
