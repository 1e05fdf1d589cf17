# Idle watchers kept their token from an edge

**Found by** a model tester.

**How it showed.** Six watchers that had each read one full page got all of their token's calls refused at a small gateway, and its sessions expired.

**Cause.** A stream kept its largest buffer, which counted against the token's share for that edge.

**Fix.** A large message counts only until it has been read, and not against the edge's share. It now waits for room, too.

**Cost.** An allocation for each large message, which was not timed.

**Tests.** `TestWatchersThatHaveReadALargePageKeepNoCallOut`.
