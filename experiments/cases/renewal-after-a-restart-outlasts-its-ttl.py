"""A cluster of one reboots, which takes 10 s. A reservation from before is renewed after the restart, and that ttl runs out on a running edge.

The id must then read as ended, and its capacity be free. CONTROL=1: no restart.
"""
import sys; sys.path.insert(0, "../shared/bugs/upgrades")
from rig import *

found(topology("max_ttl: 1h\ntrust_disk: true", "[{id: l, capacity: 100Mbps}]", {"e1": "{p: [l]}"}), "e1")
need(reserve("e1", "old", kbps=80_000, ttl="16s"), "no room")
if not CONTROL: stop("e1"); power_off("e1")
time.sleep(10)
if not CONTROL: start("e1")
need(ready("e1"), "no restart")
need("admitted" in call("e1", "Extend", id="old", ttl="8s"), "no renewal")
time.sleep(10)
began, read, listed = time.time(), call("e1", "Get", id="old").get("code"), "old" in listing("e1")
need(reserve("e1", "new", seconds=30, kbps=80_000, wait="0s"), "the capacity never came back")
late = time.time() - began
finish(int(read != "not_found" or late > 3), "2 s after the expiry Get gives %s, List has it: %s, and the link is full for %.1f s more" % (read, listed, late))
