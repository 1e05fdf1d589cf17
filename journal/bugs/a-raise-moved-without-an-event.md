# A raise moved a reservation with no `KIND_MOVED`

**Found by** a model tester, on real processes.

**How it showed.** After a reroute, a `Modify` that named its own path and raised the rate gave only `KIND_CHANGED`, on the new links.

**Cause.** The path was resolved afresh, so the change did not count as following it.

**Fix.** Any change that takes a reservation to its own path's current links is a move. That costs one more event.

**Test.** `TestARaiseThatNamesItsReroutedPathIsAMove`.
