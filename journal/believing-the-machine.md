# What a node may believe about its machine

## The problem

Four beliefs about the machine were each shown wrong on real processes.

| Belief | What broke it | Result |
| --- | --- | --- |
| A machine with no hypervisor flag and a plain NVMe disk is never put back | A guest that hides the flag; a container restored on a physical host | 150% of a link |
| One boot id means one monotonic clock | A restart in another time namespace | 160% |
| A raw clock drifts by 100 ppm at most | Linux corrects up to 500 in the wall clock, so 450 passes for sound | Capacity reused before its expiry, or no admits after 7 minutes of a cut |
| A boot mark that was written stays there | logind empties `/dev/shm` at a logout | A crash cost a fence, while the metric said it would not |

## Disks

More signs of virtuality (DMI, disk models, `$container`) would have closed both cases and not the kind: `rsync` over a folder needs no hypervisor. The detection is deleted.
The disk's serial stays, as it can only speak against a disk. `init` asks on a terminal. It does not edit the operator's file, which may be generated or under version control, so it
says which line to add. Forgetting that fails safe, and `apply` shows the change.

## Time namespaces

Only the clock's memo in the mark holds monotonic readings.

| Option | Verdict |
| --- | --- |
| Put the namespace in the mark's header | Safe, but every such restart would fence, and marks of the last release would be lost. |
| Name the namespace by its inode | Inodes are reused, and a runtime that gives each container a fresh namespace with no offsets would lose the memo at each crash. |
| Subtract the offsets from the stopwatch | A checkpointed process has its offsets changed under it, so it would need them at each reading. |
| **Store the offsets with each memo, and drop a memo under other offsets** | The run goes on, and needs one peer's answer for the time. It costs one small read a second. |

## The oscillator

The first plan was to replace the 100 ppm by a measurement with error bars. Peers vouch for the time to within 250 ms, so the bars are wider than 500 ppm for the first 17 minutes.
Worse, freezes of under 100 ms make a fast clock measure as a sound one, and nothing shows them. So there are two numbers.

- **What safety allows** is 500 ppm, or the measurement plus 200 if that is more. A measurement never lowers it. The price is that a
  cut-off edge frees capacity 1.8 s late for each hour of the cut, where it was 0.36 s.
- **What is followed** of the wall clock starts at 700 ppm either way, and narrows to the measurement plus 200 as the error bars shrink. A mistake here only moves the time, and the allowance grows by whatever was followed.
  Starting at 700 lets ntpd's 500 ppm slew drag a young, cut-off node, which the old 200 did not. We took that, since a node cannot tell it from a slow oscillator.

A steward's stopwatch used to be read less the drift of the longest possible wait. At 500 ppm and a `max_ttl` of 4 h that is 7 s on every deadline, even one of 30 s, which a test of a clean stop caught.
The stopwatch now runs 500 ppm slow, so that each wait pays for its own length.

The measurement compares the raw clock with the node's own wall clock, which has no round trip's noise, and counts only if the peers' median moved likewise. That finds 2,500 ppm, the size of a
known kernel bug, to within 10 ppm in 15 s (`TestAWorseOscillatorIsMeasuredAndAllowedFor`).

## The mark

The process holds every value in memory, so it can write the mark again at any time. It looks once a second. A failed write is now the same state as a swept mark, where it used to be for good.
If another process has taken the lock meanwhile, the mark is left to it.

## Two readings that a stop parts

On a machine with a load of 100 to 200, the independent check saw an edge's time run 7 to 14 ms ahead for up to 4 s, with sound clocks. The likely cause is that the process was kept waiting between reading its stopwatch and its
wall clock, in a step that also heard a peer, and so adopted a wall clock that only seemed ahead. The allowance for freeing capacity is measured against the peers, so it covers that, but a reservation read as ended that much early.
The daemon now reads again if the pair took over 200 µs. The overloaded run was not repeated.
