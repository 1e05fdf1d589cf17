# A draining edge stayed trusted after `trust_disk` was withdrawn

**Found by** a model tester of the operator's tools, by reading, and confirmed by a unit test.

**How it showed.** An edge was taken out of a file with `trust_disk: true`. The operator then applied `trust_disk: false`, as the manual asks before snapshots begin. Every edge changed but the draining one,
which still has reservations, and would [believe a disk that was put back](withdrawn-trust-is-believed.md).

**Cause.** A change copies settings only to the nodes that the file lists.

**Fix.** A draining node stays trusted only while every listed node is, and `apply` shows the change. It never gains trust.

**What lost.** Following only the file's top-level setting misses a withdrawal edge by edge. It would also make `headroom topology` print a file that changes something, since that moves the setting between the two places.
Ending trust with every drain is simpler, but fences a draining edge after a power loss in a fleet where nobody doubts any disk.

**Test.** `TestADrainingEdgeIsTrustedOnlyWhileEveryListedNodeIs` in `config/placement`. Four of its six cases failed before.

**Cost.** In a fleet that trusts only some disks, a draining edge that loses power is fenced, and `retire` waits for that fence or for `fence end`.

**Not a bug.** A draining node also keeps its addresses. The file gives it no others, and any listed node that is given none keeps its own too. To move it, list it again with the new ones, and then take it out.
