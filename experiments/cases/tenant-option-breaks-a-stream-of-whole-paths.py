"""A Stream "batches whatever you submit", and Options.Tenant goes on every call. CONTROL=1 names the tenant in each request instead."""
import sys; sys.path.insert(0, "../shared/bugs/gateway")
from rig import *

nodes, links = ["e1", "e2", "e3"], ["metro-north-ring-%d-downstream" % i for i in range(8)]
fives = "".join(", o%d: [%s]" % (o, ", ".join((links * 2)[o:o + 5])) for o in range(8))  # Each option's links are a whole path.
import rig; rig.HERE = os.path.join(ROOT, "../shared/bugs/gateway")
program = build("streamer.go")
found(topology("max_ttl: 1h\ntenants: [{id: wholesale-isp}]", "[%s]" % ", ".join("{id: %s, capacity: 10Gbps}" % l for l in links), {n: "{p: [%s]%s}" % (", ".join(links), fives) for n in nodes}), *nodes)
admin = token(PROD + "/admin.json")
need(within(10, lambda: "admitted" in call("e1", "Reserve", admin, id="first", path="p", kbps=10, ttl="60s", wait="5s")), "no first reservation")
need(spawn("caller", program, url("e1"), admin, "wholesale-isp", "requests" if CONTROL else "options").wait(70) == 0, log("caller"))
decided, error = output("caller").strip().split(" ", 1)
finish(int(decided != "2000"), "%s of 2000 sound Reserves were decided, and the stream ended with: %s" % (decided, error))
