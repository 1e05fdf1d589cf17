"""`link-down A B`, where only B's steward has no leader. A goes down, so the command must say so (O2). CONTROL=1 leaves both stewards up."""
import sys; sys.path.insert(0, "../shared/bugs/changes")
from rig import *

up(topology({"fibre-a": 100000, "fibre-b": 100000}, [node(e, "ab"[e // 5], paths={"p": ["fibre-" + "ab"[e // 5]]}) for e in range(10)]), range(10))
time.sleep(3)
view = cluster(0); members = {s["id"]: set(s["voters"]) for s in view["stewards"]}
a, b = (members[l["steward"]] for l in sorted(view["links"], key=lambda l: l["id"]))
dead = sorted(b, key=lambda n: n in a)[:len(b) // 2 + 1]
if 2 * len(a - set(dead)) <= len(a): leave(2, "the stewards overlap too much: %s" % members)
if not CONTROL:
    for n in dead: end(int(n[1:]))
e = next(e for e in range(5) if "e%d" % e not in dead)
time.sleep(3)
p = cli("link-down", "fibre-a", "fibre-b", "--json", check=False)
if not within(5, lambda: out(call(e, "Reserve", id=str(time.time()), path="p", kbps=10, ttl="5s")) == "REASON_LINK_DOWN"): verdict(p.returncode == 0, "fibre-a is still up: " + p.text)
verdict("fibre-a" not in p.text, "fibre-a is down; the command exited with %d and printed: %s" % (p.returncode, " ".join(p.text.split())))
