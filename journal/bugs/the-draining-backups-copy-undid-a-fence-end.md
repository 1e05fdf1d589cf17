# The draining backup's stale copy undid a `fence end`

**Found by** a model tester of commit 6b54d487, which brought it in, with `stale-copy-undoes-fence-end.py`. No release has it.

**How it showed.** In a cluster of two, one node drained and ran on. The other lost power, and `fence end` dropped its 80 reservations. It later lost its disk, and all 80 came back as `unconfirmed`. Nothing was overbooked.

**Cause.** The draining node [keeps the only copy](draining-the-last-backup-erased-its-copy.md), which gets no new records, and so never learns of the `fence end`.

**Fix, in part.** The edge lets that copy go once its fence has ended and the saved log holds no reservation (`void`). The script brings back none.

**Cost.** A lost disk then finds no copy, as in any cluster of one.

**What is left.** The copy stays for as long as the edge holds any reservation, even a new one, or the draining node is away. It can then still bring back what was dropped: `TestKnownIssueTheOnlyCopyOutlastsAFenceEndThatLeavesAReservation`.
A reservation that was renewed in doubt cannot be told from a new one, and to erase the copy would lose its only backup. Retiring the draining node ends this.

**Test.** `TestTheOnlyCopyGoesOnceAFenceEndHasDroppedEveryReservation` was seen to fail without the fix.
