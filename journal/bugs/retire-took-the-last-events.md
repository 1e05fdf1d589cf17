# `retire` took the last copy of older events

**Found by** a model tester, on real processes.

**How it showed.** An edge on a new disk was fetching its volumes from two draining backups. Both were retired, and over 230,000 of 400,000 events were gone. Dark backups of an edge that held no quota were retired too, with its 200 unread events.

**Cause.** A former backup was let go once a new one had the log. For a silent node, an edge with no quota counted as having nothing to lose.

**Fix.** A former backup keeps its copy until [the events too are elsewhere](../safe-elsewhere.md). A silent node waits for every edge that has ever checked in, and for one that may yet fetch events from it.

**Cost.** `retire` waits while volumes are copied. Two dead nodes that back each other up need `--disk-lost`. `view.Edge.EventsAwaited` needs feature version 7.

**Test.** `TestDrainingBackupsKeepTheirCopiesUntilTheEventsAreElsewhere`, `TestASilentKeeperWaitsForEveryOwnerThatHasEverRun` and `TestASilentKeeperIsRetiredAtOnceOnlyIfEveryLogIsElsewhere`.
