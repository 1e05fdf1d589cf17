#!/usr/bin/env python3
"""Replaces plans/link-hides-class-excess.py, whose `apply` is now asked to confirm. This one gives --yes, and nothing else differs.
A class's limit is lowered below what a cut-off edge holds, and `headroom link` must not show the class as within it. CONTROL=1 leaves the edge connected."""
import sys; sys.path.insert(0, "../shared/bugs/plans")
from rig import *
import re

E = ["e0", "e1", "e2"]
net = lambda share: topology("max_ttl: 1h\nlease: 8s\nclasses: [{id: call}, {id: tv, up_to: %d%%}]" % share, "[{id: a, capacity: 1Gbps}]", {e: "{p: [a]}" for e in E})
found(net(90), *E)
need(len(fill("e0", 100000, 8, path="p")) == 8, "800 Mbps were not admitted")
if not CONTROL: cut("e0")
time.sleep(6)
need(cli("apply", net(30), "--edge", "e1", "--yes").ok, "apply failed")
shown = cli("link", "a", "--edge", "e1"); need(shown.ok, "link failed")
need(len(live("e0")) == 8, "the reservations are gone")
drains = re.search(r"drain|until .* freed|more than|may be above", shown.text)
finish(int(not drains), "800 Mbps of tv are live under a limit of 300, and link shows %s: %r" % ("that" if drains else "nothing to drain", [l for l in shown.text.splitlines() if l.startswith("Class")]))
