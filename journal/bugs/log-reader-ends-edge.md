# An edge died when the reader of its log went away

**Found by** a model tester: `log-reader-ends-edge` in the `reports` cases.

**How it showed.** Under `headroom edge 2>&1 | logger`, a shutdown that ended the reader first killed the edge with SIGPIPE, at the line "stopping". No close record was written, so the next start was in doubt.

**Cause.** Go ends a process that writes to a broken descriptor 1 or 2, unless SIGPIPE is handled or ignored (see the package documentation of `os/signal`).

**Fix.** `headroom edge` ignores SIGPIPE, and the log's queue drops the lines, as it already did for a reader that stalls. Steward machines run the same command.
`headroom up` is left as it is: its edges have log files of their own, and close their logs when their tether breaks.

**Test.** `TestAnEdgeStopsCleanlyAfterItsLogsReaderHasGone`, in `verify/e2e`.
