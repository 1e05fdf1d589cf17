# What fresh seeds found once the fixes were together

The suite's fixed seeds passed on commits that had three bugs, each made by a fix of the same round:
[a refounding by an outline](bug-refounded-by-an-outline.md), [a copy that waits for an order](bug-copy-waits-for-an-order.md) and [ignored receipts](bug-receipts-ignored-after-an-offer.md).
The first is unsafe, and only the build with tiny limits reaches it: 9,000 seeds with the shipped limits did not. So sweep both builds:

```sh
go test ./internal/lab/sim/planted -run Tiny -census 1 -keep DIR
go run -overlay DIR/overlay.json ./cmd/headroom sim --chaos --seed 1000000 --seeds 5000
```

## A mistake of the checker

A fence of unknown amount freezes what is left of a link. If edges have claimed all of it as quota, nothing is left, and `rig.Disorder` took the cluster for whole.
Retrying callers were then timed while the fence stood. It now counts such a fence too, which makes the wait for order stricter.

## Open: the tiny build misses two deadlines

About one tiny seed in 2,000 ends in `no-backup` or `stuck` although it makes steady progress. Each passes with six times the wait. None came with the shipped limits.

- **`no-backup`.** With `compactionSlice` at 3, a frame restates one record. With syncs of up to 40 ms, in the seeds that I read, 850 records take about 40 s, and the wait is 17.
  A backup that needs a base also waits for a hurried compaction to end before its own begins. The shipped slice takes such a book in a frame or two.
- **`stuck`, for retrying callers.** With `maxEntryOps` at 4 and such disks, twelve edges' renewals are about all that a steward can commit. Its backlog grew to 250 operations and a
  refill to 1.4 s, so a caller's turn came after the 10 s that it is given.

The waits are unchanged. A longer one would be less strict for the shipped build, and one that follows the system's own measure of its speed would excuse a slow system.
If the suite's 150 tiny seeds meet one of these, the trace shows it: a compaction's frames go on to the end, or `Trip` is over a second.
