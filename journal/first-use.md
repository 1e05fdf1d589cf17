# Trying the manual from a fresh clone

The README and the API, deploy and operating pages were followed against the built binary, with clusters of 1, 2, 3 and
40 edges, and the deploy page inside a network namespace. No answer of the API was wrong. Four things needed a decision.

## When `fault restart` returns

It returned once the process was started. A `Get` sent straight afterwards had its connection refused at all four sizes,
and with the edge's port taken the command still exited with 0.

Waiting until the edge can admit would hang on one that restarts while cut off. Waiting inside `Cluster.Fault` would hold up
the later events of a benchmark. So only the command waits, and only until the edge listens or has exited.

## Ports in the end-to-end tests

A local cluster claims its ports only while `up` runs. One test started edges by hand on unclaimed ports, and failed when
another cluster drew the same block. It now takes its ports from the block of a cluster that it keeps running.

Two tests stop a cluster and resume it. They no longer run beside the others, but a cluster founded by another program in
that gap still has one chance in 340 of taking the block. Claims kept in files would close that. They were not built,
as they need an owner, a place and a way to expire.

## A copied local cluster, and a lost disk among one or two edges

Both leave every steward without a majority, and `up` waited for ever with no hint. That is the safe behaviour, so it
stays; `up` and `status` now point to `refound`. Following that advice showed that a second `refound` straight after the first
was refused, because the steward that orders changes was not yet seen to have a leader. It now waits out an election.

The first test of this expected `fence end` to free the links afterwards. It does not: what a refounding freezes belongs to
no edge, and lasts until its deadline. The manual says so. An attested way to end it early is not built.

## Numbers in the logs

The protocol notes nodes and stewards by number, which no command shows. The daemon turns them into names as it logs,
so the protocol's packages need no change.
