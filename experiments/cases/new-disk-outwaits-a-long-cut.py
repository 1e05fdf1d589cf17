#!/usr/bin/env python3
"""An edge is stopped cleanly and given a new disk, and starts while it is cut off. However long that lasts, it must answer nothing,
and then continue with every reservation. The cut lasts over ten minutes, or WAIT seconds."""
from steps import *

found("max_ttl: 4h", "[{id: core, capacity: 100Gbps}]", edges(6))
ids = book("e0", 1000, ttl="10800s")
stop("e0")
reissue("e0")
cut(["e0", "e3"])
start("e0")
need(within(20, lambda: "id" in edge("e0")), "e0 did not start")
answers = lambda: out(call("e0", "Get", id=ids[0])) != "unavailable"
expect(not within(int(os.environ.get("WAIT", 610)), answers, 1), "e0 answers without its log")
heal()
ready("e0", seconds=60)
kept, fences = len(listed("e0", ids)), len(edge("e0")["fences"])
finish(int(kept < 1000 or fences > 0), "%d of 1000 reservations came back, with %d fences" % (kept, fences))
