# `--once` succeeded without events that were gone

**Found by** models that reviewed the export, by reading.

**How it showed.** After `retire --disk-lost` or `--abandon-export`, the next run exited with 0 and at most warned. So did a run that sent all again to a stream that had lost old events, if the edge no longer kept them.

**Cause.** Nothing recorded whom a retirement had not waited for. And an export that began anew forgot that it had ever run, so it took a gap for one from before its time.

**Fix.** From feature version 7 the plan keeps the abandoned names with the retired edge, and the directory lists them. The state file notes which it has told of, so one run fails, even for an edge that it never saw. An export that begins anew remembers that it had begun.

**Cost.** A field in each of the plan, the directory and the state file. The plan has the operator's word, so a needless `--disk-lost` fails one run too. So does a gap in events that the stream still has.

**Tests.** `TestOneRunFailsForEachRetirementThatDidNotWaitForIt`, on real processes, and `TestEventsThatAreGoneWhenATargetNeedsAllAgainFailTheRun`.
