#!/usr/bin/env python3
"""core-s1 is refounded and the topology changed some time after a snapshot. The fleet is then put back as operating.md says, and the
operator applies a capacity of 400 Mbps. Later one disk is replaced with `cert issue`. That folder carries the undone topology, which
outranks the one in force and spreads to every node with no `apply`. CONTROL=1 restarts the edge in place of replacing its disk.
It is a stricter form of operator/issued-disk-imposes-undone-plan.py. The link must fill, and is pressed for a minute."""
import sys; sys.path.insert(0, "../shared/bugs/operator")
from rig import *

E = ["e0", "e1", "e2"]
net = lambda mbps: topology("max_ttl: 1h", "[{id: L, capacity: %dMbps}]" % mbps, {e: "{p: [L]}" for e in E})
def recover():
    need(within(15, lambda: leaderless("e0")), "no steward needs refounding"); time.sleep(2)
    refound_all("e0"); need(ready(*E), "not ready after refound")
    need(cli("fence", "end", "all", "--keep-restored", "--every-fence", "--yes", lines=1).returncode == 0, "fence end failed")

found(net(500), *E)
stop(*E); snapshot("weekly", *E); start(*E); need(ready(*E), "no restart")
say("two machines are lost and replaced")
power_off("e1", "e2"); reissue("e1"); reissue("e2"); start("e1", "e2"); recover()
for mbps in (600, 800, 1000): need(cli("apply", net(mbps), "--yes", lines=1).returncode == 0, "apply failed")

say("every machine is put back to the snapshot")
power_off(*E); restore("weekly", *E)
for e in E: need(run("put-back", "--node-dir", home(e), quiet=True).returncode == 0, "put-back failed")
start(*E); recover()
need(cli("apply", net(400), "--yes", lines=2).returncode == 0, "apply failed")
need(within(10, lambda: not problems("e0")), "the cluster did not recover")

say("e2 is restarted" if CONTROL else "e2's disk is replaced")
stop("e2")
need(CONTROL or reissue("e2").returncode == 0, "cert issue refused")
start("e2"); need(ready("e2"), "e2 does not serve"); time.sleep(2)
admitted = 10 * len(fill("e0", 10000, path="p", patience=61))
need(admitted >= 380, "the link did not fill")
admitted += 10 * len(fill("e2", 10000, path="p", patience=3))
shown = [l.strip() for l in cli("topology", quiet=True).stdout.splitlines() if "capacity" in l]
finish(1 if admitted > 400 else 0, "%d Mbps are admitted on a link last applied as 400 Mbps; `topology` prints %s" % (admitted, shown))
