#!/usr/bin/env python3
"""Replaces fences/former-backups-erase-early.py, which needs both new backups to be machines that have not been started. Placement now
gives an edge a running one, so here the edge is cut off from every node but its two old backups: whoever the new ones are, they get no copy.
The rest is the same: one `apply` removes both backups, the edge's machine is lost 3 s later, and all 50 reservations must come back.
CONTROL=1 loses the machine just before the `apply`, and not after it."""
import sys; sys.path.insert(0, "../shared/bugs/fences")
from rig import *
import glob

core = "[{id: core, capacity: 10Gbps}]"
E = {"e%d" % i: ("r%d" % (i % 3), "{p: [core]}") for i in range(9)}
NEW = {"n%d" % i: ("r%d" % (i % 3), "{p: [core]}") for i in range(6)}
found("max_ttl: 1h\nlease: 8s", core, E)
time.sleep(1)
members = stewards("e0")["core-s1"]["voters"]
owner = next((e for e in E if e not in members and set(backups(e)) <= set(members)), None); need(owner, "no edge has two members as its backups")
old = backups(owner)
ids = fill(owner, 10000, 50, path="p"); need(len(ids) == 50, "the edge could not book 500 Mbps")
time.sleep(1)
holders = lambda: sorted(n for n in E if glob.glob("%s/data/log/backup-%d/*" % (home(n), number(owner) - 1)))
need(holders() == sorted(old), "the copies are not where they are looked for")
cut([owner], [e for e in E if e not in old])
if CONTROL: power_off(owner)
file = topology("max_ttl: 1h\nlease: 8s", core, {**{e: E[e] for e in E if e not in old}, **NEW})
need(cli("apply", file, "--yes", lines=0).code == 0, "apply failed")
need(within(10, lambda: all(int(edge(b).get("planVersion", 0)) > 1 for b in old)), "the former backups did not get the plan")
time.sleep(3)
if not CONTROL:
    say(owner, "had the backups", old, "and now has", backups(owner))
    power_off(owner)
need(set(holders()) <= set(old), "a new backup got a copy")
heal()
for n in NEW: shutil.copytree("%s/nodes/%s" % (PROD, n), home(n))
start(*NEW); reissue(owner); start(owner); ready(owner); time.sleep(4)
back = sum("reservation" in call(owner, "Get", id=id) for id in ids)
finish(1 if back < 50 else 0, "%d of 50 acknowledged reservations were restored, with both former backups running and not retired" % back)
