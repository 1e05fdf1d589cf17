# On a disk that something else had filled, the logs gave their spares to nobody

**Found by** a model tester of [the fix for full disks](full-disk-wedges-copies.md), which brought it in, with `full-disk-bleeds-spares.py`.

**How it showed.** Root filled an edge's disk, and a neighbour's copy there ran out of room. The edge's log shrank from 5.9 MB to 1.6 MB, and with 4,000 of its 10,000 reservations left it admitted 0 of 20.
A steady copy lost its spares in the same way, and stopped.

**Cause.** A log deleted spares for as long as a neighbour was starved, down to its bare need. They went to root's blocks or to the other writer, so the neighbour stayed starved.

**Fix.** The logs leave the disk's last MiB free. If that is gone too, they give nothing up (`wal/neighbours.go`). Otherwise a log gives up only what is beyond its own claim.
A small copy could take that MiB, and so end the sharing on a disk that only the logs had filled. It no longer may.

**Cost.** On a disk with nothing free, a log that outgrows its own segments waits for space, whatever the others have spare.

**Test.** `TestNoSparesAreGivenUpOnADiskThatSomethingElseHasFilled` fails without it. The script admits 20 of 20 with each way of filling the disk.
