# A running export's clone passed for it

**Found by** a model, by reading [the fix for cloned disks](a-clone-reported-for-its-export.md).

**How it showed.** A machine that is cloned with its memory keeps the export's run. An edge took both exports' reports for one's, so `retire` did not wait for the slower.

**Cause.** Only a start drew anything that two copies would not share.

**Fix.** A run numbers its attempts to report to each edge, and an edge refuses a number that does not rise. Two copies count alike, so one is refused as soon as both have reported. It takes a new name, as after a cloned disk.
It also takes a new run. Otherwise each report of either would take back the other's, and `retire` would wait for ever.

**Considered.** A new random run for each report costs a synced write each time, and an edge whose disk is put back would refuse an export that has no clone.
Passing an equal number with an equal cursor would allow for a proxy that repeats a report, but two idle copies would then stay unknown until the last report.

**Cost.** One more field of the report, which counts from feature version 7. A proxy that repeats a report which the edge has taken makes the export take a new name.

**Left.** As with a disk, a copy that has yet to report is not known.

**Tests.** `TestACloneOfARunningExportDoesNotSpeakForTheOriginal`, in which the test plays the clone beside real processes, `TestACloneOfAnExportsProcessDoesNotReportForIt` and `TestAnExportThatLeavesItsNameNamesItsRunOnlyUntilAnEdgeHasHeardThat`.
