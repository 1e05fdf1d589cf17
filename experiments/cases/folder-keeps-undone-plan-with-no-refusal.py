#!/usr/bin/env python3
"""After the documented recovery from snapshots, the cluster's folder keeps the topology that was undone.
`cert issue` then makes a disk that refuses the cluster's plan, and `apply` makes no folder for a new edge.
CONTROL=1 makes the same changes before the snapshot, so that nothing is undone.
It is a stricter form of operator/folder-keeps-undone-plan.py. The first disk must serve, and no command may refuse."""
import sys; sys.path.insert(0, "../shared/bugs/operator")
from dates import made_now
from rig import *

E = ["e0", "e1", "e2"]
def net(links, edges=E):
    return topology("max_ttl: 1h", "[%s]" % ", ".join("{id: %s, capacity: 1Gbps}" % l for l in links), {e: "{p: [A]}" for e in edges})

def changes():
    for links in ("AE", "ADE", "ACDE", "ABCDE"):  # Four links are added one by one. The file is kept sorted.
        need(cli("apply", net(links), lines=1).returncode == 0, "apply failed")
    time.sleep(1.5)

found(net("A"), *E)
if CONTROL: changes()
stop(*E); snapshot("nightly", *E); start(*E); need(ready(*E), "no restart")
if not CONTROL: changes()

say("every machine is put back to the snapshot; what follows is operating.md, 'Machines were put back to a snapshot'")
power_off(*E); restore("nightly", *E)
for e in E: need(run("put-back", "--node-dir", home(e), quiet=True).returncode == 0, "put-back failed")
start(*E)
need(within(15, lambda: leaderless("e0")), "no steward needs refounding"); time.sleep(1)
refound_all("e0"); need(ready(*E), "not ready after refound")
need(cli("apply", net("ABCDE"), lines=1).returncode == 0, "the changes could not be repeated")
need(cli("fence", "end", "all", "--keep-restored", "--yes", lines=1).returncode == 0, "fence end failed")
need(within(15, lambda: not problems("e0")), "the cluster did not recover")
say("status shows no problem")

bad = []
say("later, e2's disk is replaced as deploy.md says")
kept = fill("e2", 10000, 5, path="p", madeAt=made_now()); need(len(kept) == 5, "e2 admits nothing")
stop("e2")
if reissue("e2").returncode: bad.append("cert issue refused")
else:
    start("e2")
    if not ready("e2", seconds=15) or not within(10, lambda: all("reservation" in call("e2", "Get", id=id) for id in kept)):
        say("e2:", [l.split("msg=")[1] for l in log("e2").splitlines() if "refused a plan" in l][-1:])
        bad.append("the disk from `cert issue` does not serve what e2 had admitted")

say("later, an edge is added")
p = cli("apply", net("ABCDE", E + ["e3"]))
if p.returncode: bad.append("apply refused to add e3")
elif not os.path.isdir(PROD + "/nodes/e3"):
    again, issued = cli("apply", DIR + "/net.yaml"), cli("cert", "issue", "e3", home("e3"))
    if not os.path.isdir(PROD + "/nodes/e3"): bad.append("apply added e3 with exit 0 and made no folder (cert issue e3 exits %d)" % issued.returncode)
finish(1 if bad else 0, "; ".join(bad) or "the replaced disk serves, and the new edge has a folder")
