#!/usr/bin/env python3
"""An edge with 400 Mbps of sessions loses power, and their path then goes over to its protection. New requests take all that they
can before any session renews. Every session must still be able to."""
from steps import *

LINKS = "[%s]" % ", ".join("{id: %s, capacity: 1Gbps}" % name for name in ("main", "spare", "core"))
found("max_ttl: 1h", LINKS, {**edges(3), "e0": ("r0", "{p: {links: [main], protect: [spare]}}")})
ids = book("e0", 40, ttl="600s")
time.sleep(1)
power_cycle("e0")
ready("e0")
need(edge("e0")["fences"] and len(live("e0")) == 40, "e0 is not fenced with its 40 sessions")
must("link-down", "main")
time.sleep(5)
new = fill("e0", 10000, path="p")
count = renewed("e0", ids)
finish(int(count < 40 or len(ids + new) > 100), "%d new reservations were admitted, and then %d of 40 sessions renewed" % (len(new), count))
