# `fence end` skipped links that an old topology lacked

**Found by** a model tester, by reading. The simulator then showed it.

**How it showed.** An edge lost its disk, got `fence end`, and heard of that before it had the current topology. A reservation on a link that had been added since was live again.

**Cause.** The edge looked for that steward's links in its own topology, and then logged the order as done.

**Fix.** It waits for a topology as new as its log's before it acts on the order.

**Cost.** Until then it admits nothing on that steward's links, or on any if that is its home.

**Test.** `TestAForfeitEndsReservationsOnLinksThatTheEdgesPlanLacks`.
