# Three rebooted members on trusted disks

[A later entry](a-replica-judges-its-own-disk.md) reverses this decision.

## The problem

A recovery probe needs three of the other four members. When the only region lost power and two members stayed dark, the other three waited for `attest`, and
no edge could check in. Spreading the members cannot help a cluster with one region. In a cluster of two regions the home one has three members, and the same happens.

## Options

| Option | Verdict |
| --- | --- |
| Six members where there are fewer than three regions | Four rebooted members satisfy each other's probes, so it needs no trust. But every commit needs a fourth ack, three dark of six is likelier than three of five, and five edges cannot have it. Not built. |
| A trusted disk skips the probe, as the same boot does | One disk that is put back after all would fork the ledger with every other member up. Not built. |
| A second copy of the replica log's position | It lags by a second, and a busy steward commits hundreds of times in that. Not built. |
| Trust stands in for `attest`, when the probe cannot finish | Built, measured and taken out again. |
| **The three wait for a fourth, or for `attest`** | Kept. |

`attest` asks the operator to say that the disks lost nothing and are not clones. For a trusted disk that has been said already, and an operator knows no more after a power loss than the machine does.

## What we built

[experiments/trust/replicas.patch](../experiments/trust/replicas.patch) holds it, with its tests, for the commit that added the patch.

- The probe runs as before. Trust is used only once a majority has answered, and nobody more has for 250 ms. The answers still set the vote floor.
- A backup must have vouched for the edge, which catches a snapshot of any edge that has written since.
- Evidence must outlast the start that saw it. A disk that a backup has disproved could lose power again, and the next start would find nothing wrong. So the
  replica's log names the history of the disk in which it last recovered, and evidence begins a new history.

Both of the last two have a planted bug, and each forks the ledger.

## What it gave

In the simulator, with eight edges in one region, six admit 0.39 s after their start, for 8 of the 10 pairs of dark members. Most of that is the two waits of 250 ms, for a second backup and for a fourth member, which overlap.
Each of the other two pairs is both backups of some edge. That edge waits for one of them or for `attest`, and so does the steward if the edge is a member. No placement
avoids that for every pair, since an edge has only two backups.

## Why it lost

One trusted disk whose replica log goes back while its edge log does not would lose commits, if the two members that have them are silent. A tail that reads back as zeros
is enough, and so is a snapshot of an idle edge. The three that are left cannot tell that from a clean power loss, so no rule on five members is both safe and automatic.
Chaos had to stop drawing the fault across a reboot, which is how we knew that it was a narrower assumption and no fix. Waiting costs only time, and is safe if the two return.

So the row is missed in a cluster of one or two regions. Six members would meet it without trust, and are the thing to try next.
