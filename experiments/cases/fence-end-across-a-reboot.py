#!/usr/bin/env python3
"""`fence end e0` waits, since e0 has the order from a follower but does not reach its steward's leader. Its machine then reboots while only that follower runs.
The command can read e0 throughout, and must not claim that the fence has ended while it stands."""
from steps import *

M = {"s0": "r0", "s1": "r1", "s2": "r2"}
found("max_ttl: 1h", CORE, edges(3), M)
book("e0", 50)
power_cycle("e0")
ready("e0")
need(edge("e0")["fences"], "nothing is fenced")
leading = leader("e1")
need(leading in M, "no steward machine leads")
cut(["e0"], [leading])
follower, third = (m for m in M if m != leading)
order = Command("fence", "end", "e0", "--yes", "--edge", follower)
need(within(10, lambda: "end this edge's fence" in log("e0")), "e0 did not get the order: " + order.text)
pause(leading, third)
time.sleep(1.5)
need(order.running(), "the command was over too soon: " + order.text)
power_cycle("e0")
need(within(10, lambda: post(follower, "StatusService/GetEdge", {"id": "e0"}).get("id")), "the follower does not reach e0")
order.wait(40)
cut(["e0"], list(M))
resume(leading, third)
need(within(20, lambda: link("e1", "core")), "the steward has no leader")
frozen = link("e1", "core")["frozenKbps"] // 1000
need(frozen >= 500 and order.code != 124, "the fence ended through the cut, or the command hangs")
finish(int(order.code == 0), "the command exited with %d, while %d Mbps are fenced" % (order.code, frozen))
