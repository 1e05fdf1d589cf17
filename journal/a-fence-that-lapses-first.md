# A fence that lapses first is no cover

Two chaos seeds of the second large sweep, replayed on e01d531.

## 5013012175, `outlasts`: the edge's mistake

An edge had two fences. An operator ended the later one, keeping the restored reservations, and at once the earlier one too.
The steward carried out the first order and credited 1,662 kbps. When the edge heard of that, its order named both fences, so it took the
earlier one as cover for what was kept, and the credit as slack. But that fence's deadline was 1.5 s before the last kept expiry. Had the second
order been lost until the fence lapsed, the same 1,662 kbps could have been in use twice.

`setCover` compared amounts and not deadlines. It now counts only the fences that last as long as the kept reservations. The price is that an edge
whose fences all end sooner sets the whole need aside from its own quota until the order is carried out. Working out the need at each fence's deadline
would set less aside, but takes a pass over the book, and was not built.

The seed passes on e01d531 with this change alone. `TestAFenceThatLapsesFirstDoesNotCoverWhatIsKept` fails with `outlasts` without it.

## 5007003854, `ledgers-differ`: a documented limit

Of a steward's three members, n1 was replaced by a machine that discarded its replica, while the old one went on leading. Then n0 was cloned as a learner, 33 ms before it
was promoted. The two old machines made one majority, and n0's clone made another with n2, because its probe reached the new n1, which said that the replica was gone, and so never silenced the old one.
That is the case of members that forget together in the guarantees: one cloned, one emptied, and the third alone no majority.
Chaos meant to stay out of it, but did not count a learner. 85647e4 had already mended that, and the seed passes on e01d531 with that commit's `assumptions.go`, since the clone is then not made.
