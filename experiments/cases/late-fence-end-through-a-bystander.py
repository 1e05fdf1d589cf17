#!/usr/bin/env python3
"""A truthful `fence end e0` is held up in an edge that is no backup of e0. Meanwhile e0 is powered up, admits and is cut off,
and the steward's leader restarts. When the order goes on, it must not free the running edge's quota."""
from steps import *

E = edges(5)
found("max_ttl: 1h\nlease: 16s", CORE, E, {"s0": "r0", "s1": "r1", "s2": "r2"})
relay = bystander(E, "e0")
other = next(e for e in E if e not in ("e0", relay))
book("e0", 5)
time.sleep(.5)
power_off("e0")
order = Command("fence", "end", "e0", "--yes", "--edge", relay)
need(within(10, lambda: "You attest" in order.text, .01), "the command did not attest: " + order.text)
pause(relay)
need(order.running(), "the command was over too soon")

start("e0")
ready("e0")
ids = book("e0", 60)
cut(["e0"])
first = leader(other)
kill(first)
start(first)
time.sleep(9)
resume(relay)
order.wait(40)
total = 10 * len(ids + fill(other, 10000, path="p", patience=3))
heal()
time.sleep(5)
kept = len(listed("e0", ids))
finish(int(total > 1000 or kept < 60), "%d Mbps were admitted on a link of 1000, and %d of e0's 60 new admits are left" % (total, kept))
