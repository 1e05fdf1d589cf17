# What fresh seeds found once the fixes were together

The suite's fixed seeds passed on commits that had three bugs, each made by a fix of the same round:
[a refounding by an outline](bugs/refounded-by-an-outline.md), [a copy that waits for an order](bugs/copy-waits-for-an-order.md) and [ignored receipts](bugs/receipts-ignored-after-an-offer.md).
The first is unsafe, and only the build with tiny limits reaches it: 9,000 seeds with the shipped limits did not. So sweep both builds:

```sh
go test ./internal/lab/sim/planted -run Tiny -census 1 -keep DIR
go run -overlay DIR/overlay.json ./cmd/headroom sim --chaos --seed 1000000 --seeds 5000
```

## A mistake of the checker

A fence of unknown amount freezes what is left of a link. If edges have claimed all of it as quota, nothing is left, and `rig.Disorder` took the cluster for whole.
Retrying callers were then timed while the fence stood. It now counts such a fence too, which makes the wait for order stricter.

## The tiny build missed two deadlines

About one tiny seed in 2,000 ended in `no-backup` or `stuck` although it made steady progress, and passed with six times the wait. We first blamed the tiny limits, and left it.
The waits are unchanged: a longer one would be less strict for the shipped build. [The system was slow](bugs/slow-syncs-set-the-pace.md), and that is fixed.
