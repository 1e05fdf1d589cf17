#!/usr/bin/env python3
"""`fence end e0` waits, since e0 has the order but reaches no steward. Its machine then reboots, and stays cut off.
The command must not claim that the fence has ended while it stands."""
from steps import *

M = {"s0": "r0", "s1": "r1", "s2": "r2"}
found("max_ttl: 1h", CORE, edges(3), M)
book("e0", 50)
power_cycle("e0")
ready("e0")
need(edge("e0")["fences"], "nothing is fenced")
cut(["e0"], list(M))
order = Command("fence", "end", "e0", "--yes", "--edge", "e1")
need(within(10, lambda: "You attest" in order.text), "the command did not attest: " + order.text)
time.sleep(1.5)
need(order.running(), "the command was over too soon: " + order.text)
power_cycle("e0")
order.wait(40)
frozen = link("e1", "core")["frozenKbps"] // 1000
need(frozen >= 500 and order.code != 124, "the fence ended through the cut, or the command hangs")
finish(int(order.code == 0), "the command exited with %d, while %d Mbps are fenced" % (order.code, frozen))
