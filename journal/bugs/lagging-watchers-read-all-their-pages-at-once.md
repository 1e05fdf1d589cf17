# Lagging watchers read all their pages at once

**Found by** a model.

**How it showed.** One tenant's 50 watchers had 50 pages under way.

**Cause.** Only listings took places for their pages.

**Fix.** A watcher that is behind takes one of eight.

**Cost.** Such watchers queue, which was not timed.

**Tests.** `TestATenantsWatchersReadOnlyAFewPagesAtOnce`.
