#!/usr/bin/env python3
"""An edge admits 100 requests a second while it refills one backup at 20 Mbit/s. Then both are lost for good.
The other backup was in reach throughout, so it must have every admit that is over 150 ms old."""
from line import *

edge, ids, new, sound = begin_refill(200000, 20)
admitted, until = {}, time.time() + 4
while time.time() < until:
    id = "late-%d" % len(admitted)
    if out(edge.call("Reserve", id=id, path="p", kbps=1, ttl="3600s")) == "ok": admitted[id] = time.time()
    time.sleep(.008)
lost_at = time.time()
lose_machine(edge)
restore_without(edge, new)
back = edge.live()
if not set(ids) <= set(back): finish(1, "the sound backup lacked reservations from before the refill")
oldest = max((lost_at - at for id, at in admitted.items() if id not in back), default=0)
finish(int(oldest > .15), "of the last %d admits, the oldest that is lost was %.0f ms old" % (len(admitted), 1000 * oldest))
