#!/usr/bin/env python3
"""max_ttl is lowered, and all that the old value allowed has long expired. A refounding's fence, and the doubt after a power
loss, still last for the old value. CONTROL=1 has the low value from the start.
It is a stricter form of operator/old-max-ttl-outlives.py, which asks only a replaced edge. This one also asks the survivor for more than its quota."""
import sys; sys.path.insert(0, "../shared/bugs/operator")
from rig import *
from dates import made_now

E, OLD, NEW, LEASE, ASKED = ["e0", "e1", "e2"], 30, 2, 2, 900000
net = lambda ttl: topology("max_ttl: %ds\nlease: %ds" % (ttl, LEASE), "[{id: L, capacity: 1Gbps}]", {e: "{p: [L]}" for e in E})
found(net(NEW if CONTROL else OLD), *E)
need(cli("apply", net(NEW), "--yes", lines=1).returncode == 0, "apply failed")
if not CONTROL: time.sleep(OLD + LEASE + 3)
say([l for l in cli("status", quiet=True).text.splitlines() if "power loss would" in l])

say("e0 and e1 are lost and replaced, and the steward is refounded")
need(int(edge("e2")["shares"][0]["quotaKbps"]) < ASKED, "e2 needs no grant")
power_off("e0", "e1")
for e in ("e0", "e1"): reissue(e)
start("e0", "e1"); time.sleep(3)
refound_all("e2"); since = time.time()
need(ready(*E), "not ready after refound")
say([p for p in problems("e2") if "does not know" in p])
need(within(60, lambda: "admitted" in call("e2", "Reserve", id=uuid.uuid4().hex, path="p", kbps=ASKED, ttl="1s")), "the link never granted again")
took = time.time() - since
need(within(5, lambda: "admitted" in call("e0", "Reserve", id=uuid.uuid4().hex, path="p", kbps=1000, ttl="1s", madeAt=made_now())), "the replacement never admitted")
finish(1 if took > NEW + LEASE + 10 else 0, "the empty link granted nothing for %.1f s after the refounding; max_ttl plus lease is %d s" % (took, NEW + LEASE))
