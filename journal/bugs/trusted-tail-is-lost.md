# A trusted disk that lost its last write forgot admits

Model testers found it: `ka3-trusted-disk-goes-back` in the `known` cases, with `MODE=tail` and `MODE=tail-cut`.

**How it showed.** One power cut, on a disk that dropped the log's last synced write. Ten acknowledged admits gave `not_found`, nothing was fenced, and the link reached 110%.

**Cause.** The second copy of the log's position was synced up to a second late, and the backups lag by up to 80 ms. [recovery-verdict.md](../recovery-verdict.md) chose that for speed, and put the hole at "while no backup hears". Under load that is always.

**Fix.** On a trusted disk a frame counts as saved only once the second copy is synced too. `TestATrustedDiskThatLosesItsLastWriteIsInDoubt` shows it, and chaos now zeroes such a tail at any moment of a run.

**Cost.** Each commit on a trusted disk takes two syncs, one after the other. They cannot overlap, since a copy that is ahead of the log would turn every power cut into doubt. `experiments/tip` measured 60 to 70% on each answer.
In the simulator, with syncs of 0.4 to 0.8 ms, the slowest answer under load went from under 1.6 ms to 2.5 ms. Untrusted disks pay nothing.

A disk that drops both writes, or is put back whole, still goes unnoticed: see [what-nobody-can-notice.md](../what-nobody-can-notice.md).

The new timing showed a race in `TestALimitAddedUnderLoadDrainsAndCountsAnEdgeThatIsCutOff`. An edge that has handed back what it released on a full link calls the link full until its steward answers, a round trip later.
The test now waits for that answer. We first took it for a wrong choice between two equal verdicts, and changing that broke another test.
