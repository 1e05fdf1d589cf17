# Judging overbooking from many clocks

## The problem

In a run on many machines, each client times its own admits and releases. Full links sit at 99.99% and their bandwidth changes
hands thousands of times a second. A release on one machine and the admit that reuses it on another can be a few milliseconds
apart, and machines' wall clocks agree only to tens of milliseconds. `TestSkewNeitherFakesNorHidesOverbooking` shows it: an
exactly full link reads as overbooked with one clock 3 ms out.

## Options

- **Allow a fixed margin of bandwidth.** Not built. Any margin is too much for one link and too little for another, and it
  hides a small overbooking for ever, however good the clocks are.
- **Shorten every reservation by its clock's error, at both ends.** What remains was live whatever the true offsets, so a
  violation is certain. It can hide only what starts or ends within the error. In the same test it passes the full link, and
  still catches 1% over.

The second is used. Lengthening instead of shortening gives an upper bound, so the report states the range within which the
true peak lay, rather than asking for trust. Links whose clients share one clock are judged as read. This costs two more sweeps.

That makes the size of the error matter, so it is measured rather than assumed: the quickest of 20 round trips to the judge
before and after the run, plus the drift between them. On loopback it came to 0.14 ms. It assumes that a monotonic clock drifts
steadily. Wall clocks are never read during a run, since tests step them.

The same listener sets the start time once every part is ready. A time chosen beforehand would have to guess how long millions
of standing reservations take to place.

## What the clients' record cannot show

- Which nodes are an edge's backups. A record missing after a wipe is therefore excused if it was under 1 s old, or if any other
  fault was in force. The oldest is always reported; it was 13 ms in the first `faults` run on real processes.
- That quota moved, on a lightly loaded network. The record proves it when the edges' own peaks on some link add up to more than
  the link. Otherwise the nodes' counters are accepted, and the JSON says which it was.
