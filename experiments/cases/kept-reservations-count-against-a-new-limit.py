#!/usr/bin/env python3
"""e0 loses power with 500 Mbps on the core. One steward carries out `fence end`, while e0 cannot reach its other one.
An `apply` then limits the class of those reservations to 600 Mbps. They must count against that."""
from steps import *

E = {"e%d" % i: ("r%d" % (i % 3), "{p: [core], q: [metro%d]}" % (i % 3)) for i in range(9)}
LINKS = "[%s]" % ", ".join("{id: %s, capacity: 1Gbps}" % name for name in ("core", "metro0", "metro1", "metro2"))
M = {"s%d" % i: "r%d" % (i % 3) for i in range(10)}
found("max_ttl: 4h", LINKS, E, M)
book("e0", 50)
power_cycle("e0")
ready("e0")
known = stewards("e1")
cut(["e0"], [m for m in known["r0-s1"]["voters"] if m != known["core-s1"]["leader"]])
cli("fence", "end", "e0", "--keep-restored", "--yes", "--edge", "e0")
fenced = lambda: [s["link"] for s in edge("e0")["shares"] if s["fenced"]]
need(fenced() == ["metro0"], "the fenced links are %s" % fenced())

must("apply", topology("max_ttl: 4h\nclasses: [{id: call}, {id: tv, up_to: 60%}]", LINKS, E, M), "--yes")
time.sleep(2)
fill("e1", 10000, path="p", patience=3)
heal()
need(within(15, lambda: not fenced() and confirmed_mbps("e0") == 500), "e0's reservations were not confirmed")
total = confirmed_mbps("e0", "e1")
finish(int(total > 600), "%d Mbps of the class are confirmed, under a limit of 600" % total)
