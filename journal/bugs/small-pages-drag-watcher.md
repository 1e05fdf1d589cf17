# Other watchers' small pages made a watcher lose events

**Found by** a model tester: `small-pages-drag-watcher` in the `clients` cases.

**How it showed.** At 10,000 events a second, beside 100 watchers with pages of 10, a watcher with the default size fell 9.7 s behind and ended with `out_of_range`.

**Cause.** Watchers share pages. One was given any page that was no larger than it asked for, and its own page was cut at the bounds of the others'. Each page waits for a sync, so small pages set its pace.

**Fix.** Only watchers that ask for the same size share pages or fall into step. The same run now keeps within 0.3 s. Each distinct size costs its own reads.

**Test.** `TestAWatchersPageIsNotCutShortByAnothersPageSize`, in `internal/serve/server`.
