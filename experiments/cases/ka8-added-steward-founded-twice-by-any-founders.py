#!/usr/bin/env python3
"""KA8. A network has ten steward machines, five of which hold core-s1. Four of the others are cloned into a part of the network that is
cut off, where e3 is too. `apply` adds a link for e0 and e3, with a new steward on those five, and e1 and e2 carry the plan into that part.
No existing steward has any fault. The link must not be overbooked. CONTROL=1 starts no clones."""
import sys; sys.path.insert(0, "../shared/bugs/known")
from rig import *

E, M = ["e0", "e1", "e2", "e3"], ["m%d" % i for i in range(10)]
e0, e1, e2, e3, *machines = found(topology(E, M), mib={m: 32 for m in M})
time.sleep(3)
file = topology({e: {"p": ["core"], **({"q": ["local"]} if e in ("e0", "e3") else {})} for e in E}, M, links={"core": "1Gbps", "local": "1Gbps"})
founders = must("apply", file, "--dry-run").split("steward r0-s1: on ")[1].splitlines()[0].split(", ")
spare = [m for m in machines if m.node in founders and m.node not in json.dumps(e0.stewards()["core-s1"])]
say("the founders are", founders, "and those outside core-s1 are", [m.node for m in spare])
need(len(spare) >= 4, "too many founders are members of core-s1")
place(1, e3)
if not CONTROL:
    for m in spare[:4]: Machine(m.node, m.snapshot(), side=1).start()
time.sleep(2)
must("apply", file, "--yes")
need(within(10, lambda: sorted(e0.stewards().get("r0-s1", {}).get("voters", [])) == sorted(founders)), "apply chose other founders")
need(within(10, lambda: all(int(e.status()["planVersion"]) == 2 for e in (e1, e2))), "the plan did not spread")
place(1, e1, e2)
for e in (e1, e2): e.kill(); e.start()  # Their connections lead to the other side, and would take a while to time out.
need(within(30, lambda: int(e3.status()["planVersion"]) == 2), "e3 lacks the plan")
first = e0.fill(900, quiet=20, path="q")
need(len(first) == 90, "e0 did not get 900 Mbps")
second = e3.fill(quiet=20, path="q")
total = e0.confirmed(first) + e3.confirmed(second)
say("the leaders are", [e.link("local").get("leader") for e in (e0, e3)])
finish(int(total > 1000), "%d Mbps are live and confirmed on a link of 1000 (e0 %d, e3 %d)" % (total, e0.confirmed(first), e3.confirmed(second)))
