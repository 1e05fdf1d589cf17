"""The fleet loses power on untrusted disks, and every node starts again. One steward member's wall clock is 400 days slow.
MACHINES=0 has the steward on edges. The control's clock is right."""
from wan import *
M = int(os.environ.get("MACHINES", 3)); wrong, ALL = 3 if M else 0, range(3 + M)
OWN_CLOCK.add(wrong)
init({"max_ttl": "120s", "lease": "30s", "trust_disk": False, "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"tv": ["core"]}] * 3, M)
if out(call(2, "Reserve", id="a", path="tv", kbps=8000, ttl="120s", wait="2s")) != "ok": end(2, "the first Reserve failed")
time.sleep(2)
for i in ALL: power_off(i)
if not CONTROL: set_clock(wrong, float(os.environ.get("OFF", -400 * 86400)))
for i in ALL: start(i)
served = within(50, lambda: out(call(2, "Get", id="a")) == "ok")
if any(PROCS[i].poll() is not None for i in ALL): end(2, "a node exited")
if served: end(0, "e2 serves again")
print(cli("status").stdout); said = call(2, "Get", id="a")
set_clock(wrong, 0)
if not within(20, lambda: out(call(2, "Get", id="a")) == "ok"): end(2, "it stayed stuck with the clock put right")
end(1, "every node had run for 50 s, and e2, whose clock is right, said %s. It served once %s's clock was put right" % (said, NODES[wrong]))
