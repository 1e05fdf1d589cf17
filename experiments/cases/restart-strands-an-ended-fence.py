#!/usr/bin/env python3
"""A fleet goes back to before a link was forgotten, is refounded, and gets the link again under its old number, without its old holder.
That edge's fence is ended, and it is killed and started. The link must be free after max_ttl + lease. CONTROL=1 leaves the edge running."""
import sys
sys.path.insert(0, "../shared/bugs/plans")
from dates import made_now
from rig import *

E = ["e%d" % i for i in range(6)]
def net(x=(), gbps=1):
    links = ["{id: core, capacity: %dGbps}" % gbps, "{id: up0, capacity: 1Gbps}", "{id: up1, capacity: 1Gbps}"] + ["{id: x, capacity: 100Mbps}"] * bool(x)
    paths = {e: "{p: [up%d, core]%s}" % (int(e[1]) // 3, ", x: [x]" * (e in x)) for e in E}
    return topology("max_ttl: 50s\nlease: 5s", "[%s]" % ",".join(links), paths, region=lambda n: "r%d" % (int(n[1]) // 3))
def must(*a): need(within(10, lambda: cli(*a, "--yes", quiet=True).ok), "%s failed" % (a,))

found(net(["e0", "e1"]), *E)
need("admitted" in call("e0", "Reserve", id="big", kbps=80000, ttl="50s", path="x", wait="3s"), "no admit")
admitted = time.time()
stop(*E); subprocess.run(["cp", "-a", DIR + "/machines", DIR + "/snap"], check=True); start(*E); need(ready(*E), "no restart")
call("e0", "Release", id="big")
must("apply", net()); time.sleep(3); must("apply", net(gbps=2))  # x is removed, and then forgotten.
kill(*E); subprocess.run("rm -r marks machines && cp -a snap machines", cwd=DIR, shell=True, check=True)
for e in E: subprocess.run([BIN, "put-back", "--node-dir", home(e), "--yes"], check=True, capture_output=True)
start(*E); time.sleep(3)
for s in "core-s1", "r0-s1", "r1-s1": must("refound", s)
need(ready(*E), "no start")
must("apply", net(["e1", "e2"], 2))
must("fence", "end", "e0")
if not CONTROL: kill("e0"); start("e0"); need(ready("e0"), "e0 did not start")
need(time.time() < admitted + 49, "too slow")
time.sleep(admitted + 70 - time.time())
# The put-back was under a minute ago, so the edge wants a date. Release 0.7.0 refuses one.
more = 10 * len(fill("e2", 10000, path="x", ttl="20s", madeAt=made_now()) or fill("e2", 10000, path="x", ttl="20s"))
cli("link", "x")
finish(int(more < 90), "all has expired, and e2 gets %d Mbps of 100" % more)
