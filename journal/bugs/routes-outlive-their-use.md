# Routes were kept, or paid for, when nothing used them

**Found by** model testers: `restart-keeps-every-old-list-of-links` and `idle-paths-fill-the-edge` in the `admission` cases, and a model tester of the clients with `events-kept-for-links`.

A route is a list of links and a class, and takes 1 to 4 KiB. All three bugs are about how long one is counted.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After 120,000 Modifys to other `links` and a clean stop, every start ran out of memory. | A replay made a route of each note in the log, and forgot none. | It counts each route's entries as the running edge does. Of the rest it keeps only where the note lies in the log, and decodes it again if a later record names it. |
| After a one-second reservation on each of 10,000 paths in three classes, an empty edge refused everything for good. | A path pinned its routes until the next change of plan. | Paths pin at most a 64th of the budget. Past that, a path's route lasts as long as its reservations, like one made with `links`. A route that others must move to is pinned by them, and goes with the last. |
| With 30,000 reservations on the same four `links`, the edge kept 17,891 events, and a restart put a reader out of range. | Each event was charged for a whole route, although they share its names and keep nothing else of it. | The names count the pages that use them, and are charged once, at their own size. |

**Options.** Counting notes toward a compaction would have kept new logs short, but a log that exists must open too. Dropping idle routes by beginning a new binding is
one line, but each binding restarts the mover's scan, so callers that went round the paths could starve it. Charging a route once for each page of 128 events, as the tester proposed,
does nothing for callers that take turns among a few hundred lists.

A replay cannot drop names together with their route. The events that share them would get a copy each, and be charged more than in the run that wrote them, so a start
would lose events that a reader was promised.

**Tests.** `internal/core/edge/growth_test.go`. Without the fix, a start takes 24 MiB where 12 are allowed, an empty edge answers `resource_exhausted`, and 17,841 of 30,000 events are kept.

**Cost.** A replay looks each id up once more. An edge of 1 GiB pins about 11,000 routes of four links, and a Reserve on any other builds a key to find its own. Events now pay for the names of paths too, about 230 bytes for each that they mention.
